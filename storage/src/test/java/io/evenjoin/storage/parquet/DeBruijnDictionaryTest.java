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
                .allMatch(row -> dictionary.entries().number(ids[row]) == row);
    }

    @Test
    void theIdsCompressToAboutABitEach() {
        ByteList page = new ByteList();

        new RleBitPackingEncoder(page, 13).write(idsOfFirstNumbers(8192), 0, 8192, 1);

        assertThat(Zstd.compress(page.toArray(), PageCompressor.LEVEL)).hasSizeLessThan(8192 / 8 + 100);
    }

    private int[] idsOfFirstNumbers(int count) {
        PlainValues values = new PlainValues(TYPE);
        IntStream.range(0, count).forEach(values::addNumber);
        int[] ids = new int[count];
        dictionary.lookUp(values, ids);
        return ids;
    }
}
