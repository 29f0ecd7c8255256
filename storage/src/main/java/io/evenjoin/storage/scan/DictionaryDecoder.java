package io.evenjoin.storage.scan;

import java.util.Objects;

/** Decodes a page of indexes into its column chunk's dictionary. */
final class DictionaryDecoder implements Decoder {
    private final DecodedDictionary dictionary;
    private final RleBitPackingDecoder indexes;

    DictionaryDecoder(DecodedDictionary dictionary, ByteCursor page) {
        this.dictionary = dictionary;
        indexes = new RleBitPackingDecoder(page, (int) page.readNumber(1));
    }

    DecodedDictionary dictionary() {
        return dictionary;
    }

    /** Reads the indexes themselves. The caller must check them. */
    void readIds(long[] ids, int count) {
        indexes.read(ids, count);
    }

    @Override
    public void read(long[] values, int count) {
        dictionary.prepareFor(count);
        indexes.readEntries(dictionary.entries(), dictionary.size(), values, count);
    }

    @Override
    public void readAt(long[] values, int count, int[] positions, int kept) {
        dictionary.prepareFor(kept);
        indexes.readAt(values, count, positions, kept);
        long[] entries = dictionary.entries();
        int size = dictionary.size();
        for (int i = 0; i < kept; i++) {
            values[i] = entries[Objects.checkIndex((int) values[i], size)];
        }
    }

    @Override
    public byte[] bytes() {
        return dictionary.bytes();
    }

    @Override
    public boolean hasIds() {
        return dictionary.isTranslated();
    }
}
