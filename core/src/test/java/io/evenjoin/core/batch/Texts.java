package io.evenjoin.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;

/** Converts between lists of strings and columns. */
final class Texts {
    private Texts() {}

    static BytesColumn column(List<String> values) {
        BytesColumn.Builder builder = new BytesColumn.Builder(values.size());
        for (String value : values) {
            if (value == null) {
                builder.appendNull();
            } else {
                byte[] bytes = value.getBytes(UTF_8);
                int at = builder.appendValue(bytes.length);
                System.arraycopy(bytes, 0, builder.bytes(), at, bytes.length);
            }
        }
        return builder.build();
    }

    static Dictionary dictionary(List<String> values) {
        return new Dictionary(column(values), IntStream.range(0, values.size()).toArray());
    }

    static DictionaryColumn encoded(Dictionary dictionary, List<String> values) {
        int[] ids = values.stream()
                .mapToInt(value -> value == null ? Dictionary.ABSENT : idOf(dictionary, value))
                .toArray();
        List<String> others = IntStream.range(0, ids.length)
                .mapToObj(row -> ids[row] == Dictionary.ABSENT ? values.get(row) : "")
                .toList();
        return new DictionaryColumn(dictionary, ids, column(others));
    }

    static int idOf(Dictionary dictionary, String value) {
        BytesColumn column = column(List.of(value));
        return dictionary.idOf(column.bytes(), 0, column.length(0));
    }

    static List<String> of(Column column, int rows) {
        BytesColumn plain = column instanceof DictionaryColumn encoded ? encoded.decoded(rows) : (BytesColumn) column;
        return IntStream.range(0, rows)
                .mapToObj(row -> plain.isNull(row)
                        ? null
                        : new String(plain.bytes(), plain.offsets()[row], plain.length(row), UTF_8))
                .toList();
    }
}
