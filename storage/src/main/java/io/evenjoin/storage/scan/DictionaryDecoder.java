package io.evenjoin.storage.scan;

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

    /** Reading these moves this decoder on. The caller must check them. */
    RleBitPackingDecoder ids() {
        return indexes;
    }

    @Override
    public void read(long[] values, int count) {
        dictionary.prepareFor(count);
        indexes.readEntries(dictionary.entries(), dictionary.size(), values, count);
    }

    @Override
    public void readAt(long[] values, int count, int[] positions, int kept) {
        dictionary.prepareFor(kept);
        indexes.readEntriesAt(dictionary.entries(), dictionary.size(), values, count, positions, kept);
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
