package io.evenjoin.storage.scan;

import org.apache.parquet.format.SchemaElement;

/** A column chunk's dictionary page. Each entry is a number, or a {@link ByteRange} of {@code bytes}. */
record DecodedDictionary(long[] entries, byte[] bytes) {
    static final DecodedDictionary NONE = new DecodedDictionary(new long[0], new byte[0]);

    static DecodedDictionary read(SchemaElement column, ByteCursor page, int count) {
        MalformedFileException.check(
                count <= (long) page.remaining() * Byte.SIZE, "a dictionary is shorter than its header says");
        long[] entries = new long[count];
        new PlainDecoder(column, page).read(entries, count);
        return new DecodedDictionary(entries, page.bytes());
    }

    Decoder decoder(ByteCursor page) {
        int widthBits = (int) page.readNumber(1);
        RleBitPackingDecoder indexes = new RleBitPackingDecoder(page, widthBits);
        return new Decoder() {
            @Override
            public void read(long[] values, int count) {
                indexes.read(values, count);
                lookUp(entries, values, count);
            }

            @Override
            public byte[] bytes() {
                return bytes;
            }
        };
    }

    private static void lookUp(long[] entries, long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = entries[(int) values[i]];
        }
    }
}
