package io.evenjoin.core.batch;

import java.util.Arrays;

/** Builds a {@link DictionaryColumn}. It looks up the values of a plain column in its dictionary, and takes no ids of another. */
final class DictionaryColumnBuilder extends ColumnBuilder {
    private final Dictionary dictionary;
    private final BytesColumnBuilder others;
    private int[] ids;

    DictionaryColumnBuilder(Dictionary dictionary, int capacity) {
        super(capacity);
        this.dictionary = dictionary;
        others = new BytesColumnBuilder(capacity);
        ids = new int[capacity];
    }

    @Override
    public DictionaryColumn build() {
        return new DictionaryColumn(dictionary, ids, others.build());
    }

    @Override
    public void appendNull() {
        reserve(1);
        ids[rows++] = Dictionary.ABSENT;
        others.appendNull();
    }

    @Override
    void append(Column source, int count) {
        reserve(count);
        if (source instanceof DictionaryColumn encoded && encoded.dictionary() == dictionary) {
            System.arraycopy(encoded.ids(), 0, ids, rows, count);
            others.append(encoded.others(), count);
            rows += count;
        } else {
            for (int row = 0; row < count; row++) {
                lookUp((BytesColumn) source, row);
            }
        }
    }

    @Override
    void gather(Column source, int[] positions, int from, int to) {
        reserve(to - from);
        if (source instanceof DictionaryColumn encoded && encoded.dictionary() == dictionary) {
            for (int i = from; i < to; i++) {
                ids[rows++] = encoded.ids()[positions[i]];
            }
            others.gather(encoded.others(), positions, from, to);
        } else {
            for (int i = from; i < to; i++) {
                lookUp((BytesColumn) source, positions[i]);
            }
        }
    }

    @Override
    long sizeBytes() {
        return (long) rows * Integer.BYTES + others.sizeBytes();
    }

    @Override
    void resize() {
        ids = Arrays.copyOf(ids, capacity);
        others.reserve(capacity - others.rows);
    }

    @Override
    void clear() {
        super.clear();
        others.clear();
    }

    private void lookUp(BytesColumn source, int row) {
        if (source.isNull(row)) {
            appendNull();
            return;
        }
        int id = dictionary.idOf(source.bytes(), source.offsets()[row], source.length(row));
        ids[rows++] = id;
        if (id == Dictionary.ABSENT) {
            others.appendValue(source, row);
        } else {
            others.appendValue(0);
        }
    }
}
