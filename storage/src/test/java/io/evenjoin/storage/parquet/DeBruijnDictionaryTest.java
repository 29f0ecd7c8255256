package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.stream.IntStream;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeBruijnDictionaryTest {
    private static final PrimitiveType TYPE =
            Types.optional(PrimitiveTypeName.INT64).named("n");

    private final DeBruijnDictionary dictionary = new DeBruijnDictionary(TYPE);

    @ParameterizedTest
    @ValueSource(ints = {257, 512, 513, 1000, 2048, 4096, 4097, 8192})
    void eachIdLeadsBackToItsValue(int count) {
        int[] ids = idsOfFirstNumbers(count);

        assertThat(IntStream.range(0, count))
                .allMatch(row -> dictionary.entries().numbers()[ids[row]] == row);
    }

    @Test
    void theIdsCompressToAboutABitEach() {
        ByteList page = new ByteList();
        IndexList rows = new IndexList();
        rows.addSpan(IntStream.range(0, 8192).toArray(), 0, 8192, 1);

        new RleBitPackingEncoder().write(idsOfFirstNumbers(8192), rows, 13, page);

        assertThat(Zstd.compress(page.toArray(), 1)).hasSizeLessThan(8192 / 8 + 100);
    }

    private int[] idsOfFirstNumbers(int count) {
        Values values = new Values(TYPE);
        IntStream.range(0, count).forEach(values::addNumber);
        int[] ids = new int[count];
        dictionary.lookUp(values, IntStream.range(0, count).toArray(), count, ids);
        return ids;
    }
}
