package io.evenjoin.storage.scan;

/** Finds its way through a footer in Thrift's compact protocol. Thrift's own skipping makes objects of all that it passes. */
final class CompactReader {
    static final String UNPARSABLE = "its footer cannot be parsed";

    static final int I64 = 6;
    static final int LIST = 9;
    static final int STRUCT = 12;

    /** The header of an empty list of structs. */
    static final int NO_STRUCTS = STRUCT;

    private static final int STOP = 0;
    private static final int TRUE = 1;
    private static final int FALSE = 2;
    private static final int I8 = 3;
    private static final int I16 = 4;
    private static final int I32 = 5;
    private static final int DOUBLE = 7;
    private static final int BINARY = 8;
    private static final int SET = 10;
    private static final int MAP = 11;
    private static final int UUID = 13;

    /** A header has a type in its low half, and a list's size or the distance from the last field's id in its high one. */
    private static final int LOW_HALF = 0x0f;

    private static final int MAX_DEPTH = 64;

    private final byte[] bytes;
    private int position;
    private int fieldId;

    CompactReader(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    int position() {
        return position;
    }

    /** Moves from a struct's start to the value of this field, or past the struct if that lacks it. */
    boolean findField(int id, int wantedType) {
        for (int type = nextField(0); type != STOP; ) {
            int found = fieldId;
            if (found == id && type == wantedType) {
                return true;
            }
            skipField(type, 0);
            type = nextField(found);
        }
        return false;
    }

    /** Moves past a struct, and returns its fields of this type by their ids, up to a limit. The others are zero. */
    long[] numbersOfStruct(int wantedType, int ids) {
        long[] numbers = new long[ids];
        for (int type = nextField(0); type != STOP; ) {
            int found = fieldId;
            if (type == wantedType && found >= 0 && found < ids) {
                numbers[found] = zigZag();
            } else {
                skipField(type, 0);
            }
            type = nextField(found);
        }
        return numbers;
    }

    /** Moves past the header of a list of structs, and returns its size. */
    int beginStructs() {
        int header = next();
        int size = size(header);
        MalformedFileException.check(size == 0 || (header & LOW_HALF) == STRUCT, UNPARSABLE);
        return size;
    }

    /** Moves past a struct or its remaining fields, and returns the position. */
    int skipStruct() {
        skipFields(0);
        return position;
    }

    private void skipFields(int depth) {
        for (int type = nextField(0); type != STOP; type = nextField(0)) {
            skipField(type, depth);
        }
    }

    /** A boolean field's value is its type. */
    private void skipField(int type, int depth) {
        if (type != TRUE && type != FALSE) {
            skipValue(type, depth + 1);
        }
    }

    private void skipValue(int type, int depth) {
        MalformedFileException.check(depth < MAX_DEPTH, UNPARSABLE);
        switch (type) {
            case TRUE, FALSE, I8 -> advance(1);
            case I16, I32, I64 -> varint();
            case DOUBLE -> advance(Double.BYTES);
            case UUID -> advance(2 * Long.BYTES);
            case BINARY -> advance(length());
            case STRUCT -> skipFields(depth);
            case LIST, SET -> {
                int header = next();
                for (int left = size(header); left > 0; left--) {
                    skipValue(header & LOW_HALF, depth + 1);
                }
            }
            case MAP -> {
                int left = length();
                for (int types = left == 0 ? 0 : next(); left > 0; left--) {
                    skipValue(types >> 4, depth + 1);
                    skipValue(types & LOW_HALF, depth + 1);
                }
            }
            default -> throw new MalformedFileException(UNPARSABLE);
        }
    }

    /** Returns the field's type, and sets {@link #fieldId}. */
    private int nextField(int lastId) {
        int header = next();
        if (header != STOP) {
            fieldId = header >> 4 == 0 ? (int) zigZag() : lastId + (header >> 4);
        }
        return header & LOW_HALF;
    }

    private int size(int listHeader) {
        return listHeader >> 4 == LOW_HALF ? length() : listHeader >> 4;
    }

    private int length() {
        long length = varint();
        MalformedFileException.check(length >= 0 && length <= bytes.length - position, UNPARSABLE);
        return (int) length;
    }

    private long zigZag() {
        long value = varint();
        return value >>> 1 ^ -(value & 1);
    }

    private long varint() {
        long value = 0;
        for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
            next = next();
            value |= (next & 0x7fL) << shift;
        }
        return value;
    }

    private int next() {
        advance(1);
        return bytes[position - 1] & 0xff;
    }

    private void advance(int length) {
        MalformedFileException.check(length <= bytes.length - position, UNPARSABLE);
        position += length;
    }
}
