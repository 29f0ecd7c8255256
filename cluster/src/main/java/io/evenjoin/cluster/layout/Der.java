package io.evenjoin.cluster.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.stream.Stream;

/** The little of ASN.1's encoding that a certificate needs. Java reads certificates, but has no API to write one. */
final class Der {
    static final int INTEGER = 0x02;
    static final int BIT_STRING = 0x03;
    static final int OCTET_STRING = 0x04;
    static final int UTC_TIME = 0x17;
    static final int GENERALIZED_TIME = 0x18;

    private static final int SEQUENCE = 0x30;

    private Der() {}

    static byte[] sequence(byte[]... elements) {
        return value(SEQUENCE, elements);
    }

    static byte[] text(int tag, String text) {
        return value(tag, text.getBytes(UTF_8));
    }

    static byte[] hex(String encoded) {
        return HexFormat.of().parseHex(encoded);
    }

    /** The content must be shorter than 64 kB. */
    static byte[] value(int tag, byte[]... content) {
        int length = Stream.of(content).mapToInt(part -> part.length).sum();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(tag);
        if (length > 0xff) {
            bytes.write(0x82);
            bytes.write(length >> 8);
        } else if (length > 0x7f) {
            bytes.write(0x81);
        }
        bytes.write(length);
        Stream.of(content).forEach(bytes::writeBytes);
        return bytes.toByteArray();
    }
}
