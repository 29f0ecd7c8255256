package io.evenjoin.iceberg.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import org.apache.avro.util.Utf8;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Text as the bytes that a file has. Iceberg's reader would decode them, and turn all that are not UTF-8 into one
 * character, so that different keys would match. Iceberg's writer takes the bytes of a {@link Utf8} as they are.
 */
final class RawText extends Utf8 {
    private static final long serialVersionUID = 1;
    private static final char REPLACEMENT = '\uFFFD';

    RawText(byte[] bytes) {
        super(bytes);
    }

    /** One character for each byte, since Iceberg compares text by its characters. */
    @Override
    public String toString() {
        return new String(getBytes(), 0, getByteLength(), ISO_8859_1);
    }

    @Override
    public int length() {
        return getByteLength();
    }

    @Override
    public char charAt(int index) {
        return (char) Byte.toUnsignedInt(getBytes()[index]);
    }

    /** A file's schema with its text declared as BSON, which Iceberg's reader gives as bytes for a column of any type. */
    static MessageType undecoded(MessageType stored) {
        return new MessageType(stored.getName(), undecodedFields(stored));
    }

    /** Whether decoded text has the character that stands for any bytes that are not UTF-8. */
    static boolean mayHaveLostBytes(String decoded) {
        return decoded.indexOf(REPLACEMENT) >= 0;
    }

    private static List<org.apache.parquet.schema.Type> undecodedFields(GroupType group) {
        return group.getFields().stream()
                .map(field -> {
                    if (!field.isPrimitive()) {
                        return field.asGroupType().withNewFields(undecodedFields(field.asGroupType()));
                    }
                    boolean isBytes = field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY
                            && !(field.getLogicalTypeAnnotation()
                                    instanceof LogicalTypeAnnotation.DecimalLogicalTypeAnnotation);
                    return isBytes
                            ? field.asPrimitiveType().withLogicalTypeAnnotation(LogicalTypeAnnotation.bsonType())
                            : field;
                })
                .toList();
    }
}
