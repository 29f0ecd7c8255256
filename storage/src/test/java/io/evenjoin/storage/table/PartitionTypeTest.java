package io.evenjoin.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTypeTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7,-12               | INT
            01,12               | INT
            7,12345678901       | BIGINT
            1.5,2.0             | DOUBLE
            2027-01-04          | DATE
            2027-01-04 06:00:00 | TIMESTAMP
            01,1                | STRING
            01234,12345         | STRING
            1f,2d               | STRING
            1e5                 | STRING
            1.1,1.10            | STRING
            2027-02-30          | STRING
            2027-02-30 06:00:00 | STRING
            """)
    void losesNothingThatTheFoldersSay(String values, PartitionType type) {
        assertThat(PartitionType.of(List.of(values.split(",", -1)))).isEqualTo(type);
    }
}
