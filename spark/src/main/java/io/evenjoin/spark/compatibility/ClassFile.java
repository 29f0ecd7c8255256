package io.evenjoin.spark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a class declares and what it refers to, read from its bytes as chapter 4 of the JVM specification lays them out.
 * Reflection would load every class that any of its methods names, and fail on the optional libraries that Spark's
 * classes name.
 */
final class ClassFile {
    private static final int UTF8 = 1;
    private static final int LONG = 5;
    private static final int DOUBLE = 6;
    private static final int CLASS = 7;
    private static final int FIELD = 9;
    private static final int METHOD = 10;
    private static final int INTERFACE_METHOD = 11;

    /** The size of each kind of constant after its tag. Text has its own length besides. */
    private static final int[] CONSTANT_BYTES = {0, 2, 0, 4, 4, 8, 8, 2, 2, 4, 4, 4, 4, 0, 0, 3, 2, 4, 4, 2, 2};

    /** A use of a field or a method. {@code member} is its name and its descriptor, with a colon between them. */
    record Reference(String owner, String member, boolean ofInterface) {
        boolean isField() {
            return !member.contains("(");
        }
    }

    private final ByteBuffer bytes;
    /** Where each constant's tag is; 0 for an index that has none. */
    private final int[] constants;

    final String name;
    final int modifiers;
    /** The superclass first. */
    final List<String> supertypes = new ArrayList<>();
    /** The modifiers of each field and method. */
    final Map<String, Integer> members = new HashMap<>();

    ClassFile(byte[] content) {
        bytes = ByteBuffer.wrap(content).position(8);
        constants = new int[bytes.getChar()];
        for (int index = 1; index < constants.length; index++) {
            constants[index] = bytes.position();
            int tag = bytes.get();
            skip(CONSTANT_BYTES[tag] + (tag == UTF8 ? bytes.getChar(bytes.position()) : 0));
            index += tag == LONG || tag == DOUBLE ? 1 : 0;
        }
        modifiers = bytes.getChar();
        name = className(bytes.getChar());
        int superclass = bytes.getChar();
        if (superclass != 0) {
            supertypes.add(className(superclass));
        }
        for (int interfaces = bytes.getChar(); interfaces > 0; interfaces--) {
            supertypes.add(className(bytes.getChar()));
        }
        readMembers(); // The fields.
        readMembers(); // The methods.
    }

    boolean isInterface() {
        return Modifier.isInterface(modifiers);
    }

    /** The classes that it refers to. An array counts as the class of its elements. */
    List<String> usedClasses() {
        List<String> used = new ArrayList<>();
        for (int index = 1; index < constants.length; index++) {
            String type = tag(index) == CLASS ? className(index) : "[";
            if (!type.startsWith("[")) {
                used.add(type);
            } else if (type.endsWith(";")) {
                used.add(type.substring(type.indexOf('L') + 1, type.length() - 1));
            }
        }
        return used;
    }

    List<Reference> usedMembers() {
        List<Reference> used = new ArrayList<>();
        for (int index = 1; index < constants.length; index++) {
            if (tag(index) == FIELD || tag(index) == METHOD || tag(index) == INTERFACE_METHOD) {
                int nameAndType = operand(index, 1);
                String member = text(operand(nameAndType, 0)) + ":" + text(operand(nameAndType, 1));
                used.add(new Reference(className(operand(index, 0)), member, tag(index) == INTERFACE_METHOD));
            }
        }
        return used;
    }

    private void readMembers() {
        for (int count = bytes.getChar(); count > 0; count--) {
            int flags = bytes.getChar();
            members.put(text(bytes.getChar()) + ":" + text(bytes.getChar()), flags);
            for (int attributes = bytes.getChar(); attributes > 0; attributes--) {
                skip(2);
                skip(bytes.getInt());
            }
        }
    }

    private void skip(int count) {
        bytes.position(bytes.position() + count);
    }

    private int tag(int constant) {
        return constants[constant] == 0 ? 0 : bytes.get(constants[constant]);
    }

    private int operand(int constant, int ordinal) {
        return bytes.getChar(constants[constant] + 1 + 2 * ordinal);
    }

    private String className(int constant) {
        return text(operand(constant, 0));
    }

    private String text(int constant) {
        return new String(bytes.array(), constants[constant] + 3, operand(constant, 0), UTF_8);
    }
}
