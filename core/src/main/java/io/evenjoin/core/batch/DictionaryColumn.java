package io.evenjoin.core.batch;

/**
 * Values of {@link ColumnType#BYTES}, most of them as ids in the job's {@link Dictionary} for that column. A row whose
 * id is {@link Dictionary#ABSENT} has its value, or its null, in the same row of {@code others}.
 *
 * <pre>
 *   value     'DE'   'US'   null   'TV'   'DE'        dictionary: 0 = 'US', 1 = 'DE'
 *   ids        1      0      -1     -1     1
 *   others     ''     ''    null   'TV'    ''
 * </pre>
 *
 * A key is never a dictionary column. Any other column of bytes may be one in some batches and plain in others.
 */
public record DictionaryColumn(Dictionary dictionary, int[] ids, BytesColumn others) implements Column {
    @Override
    public boolean[] nulls() {
        return others.nulls();
    }

    public int length(int row) {
        return dictionary.length(ids[row]) + others.length(row);
    }

    /** Returns a copy of the first rows with their values in place of their ids. */
    public BytesColumn decoded(int rows) {
        BytesColumnBuilder builder = new BytesColumnBuilder(rows);
        builder.append(this, rows);
        return builder.build();
    }

    @Override
    public long sizeBytes(int from, int to) {
        long bytes = others.sizeBytes(from, to);
        for (int row = from; row < to; row++) {
            bytes += dictionary.length(ids[row]);
        }
        return bytes;
    }

    @Override
    public long sizeBytes(int[] positions, int from, int to) {
        long bytes = others.sizeBytes(positions, from, to);
        for (int i = from; i < to; i++) {
            bytes += dictionary.length(ids[positions[i]]);
        }
        return bytes;
    }

    /** Returns the values of a column of bytes that are not ids: all of them, unless it is a dictionary column. */
    static BytesColumn plainPart(Column column) {
        return column instanceof DictionaryColumn encoded ? encoded.others() : (BytesColumn) column;
    }

    @Override
    public long maxValueBytes(int rows) {
        return Math.max(Integer.BYTES + dictionary.maxLength(), others.maxValueBytes(rows));
    }
}
