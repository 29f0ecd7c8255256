package io.evenjoin.reference.verify;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuckDbExpressionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            left.a < RIGHT.b + 10L             | "left".a < "RIGHT".b + 10
            left(left.a, 1) != right.a2d       | left("left".a, 1) != "right".a2d
            `left`.`a ``b` = 'left.a <=> "b"'  | "left"."a `b" = 'left.a <=> "b"'
            a = "it's" OR a = 'it\\'s'         | a = 'it''s' OR a = 'it''s'
            !(a<=>b div 2)                     | ~ NOT (a IS NOT DISTINCT FROM b // 2)~
            """)
    void translatesSparkToDuckDb(String spark, String duckDb) {
        assertThat(DuckDbExpression.ofSpark(spark).sql()).isEqualTo(duckDb);
    }
}
