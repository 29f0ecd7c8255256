package io.evenjoin.spark.compatibility;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.xbean.asm9.ClassReader;
import org.apache.xbean.asm9.Type;
import org.apache.xbean.asm9.tree.ClassNode;

/**
 * What a class declares and what it refers to, read from its bytes by Spark's copy of ASM.
 * Reflection would load every class that any of its methods names, and fail on the optional libraries that Spark's
 * classes name.
 */
final class ClassFile {
    private static final int CLASS = 7;
    private static final int FIELD = 9;
    private static final int METHOD = 10;
    private static final int INTERFACE_METHOD = 11;

    /** A use of a field or a method. {@code member} is its name and its descriptor, with a colon between them. */
    record Reference(String owner, String member, boolean ofInterface) {
        boolean isField() {
            return !member.contains("(");
        }
    }

    private final ClassReader reader;

    final String name;
    final int modifiers;
    /** The superclass first. */
    final List<String> supertypes = new ArrayList<>();
    /** The modifiers of each field and method. */
    final Map<String, Integer> members = new HashMap<>();

    ClassFile(byte[] content) {
        reader = new ClassReader(content);
        ClassNode declared = new ClassNode();
        reader.accept(declared, ClassReader.SKIP_CODE | ClassReader.SKIP_DEBUG);
        name = declared.name;
        modifiers = declared.access;
        Stream.ofNullable(declared.superName).forEach(supertypes::add);
        supertypes.addAll(declared.interfaces);
        declared.fields.forEach(field -> members.put(field.name + ":" + field.desc, field.access));
        declared.methods.forEach(method -> members.put(method.name + ":" + method.desc, method.access));
    }

    boolean isInterface() {
        return Modifier.isInterface(modifiers);
    }

    /** The classes that it refers to. An array counts as the class of its elements. */
    List<String> usedClasses() {
        char[] buffer = new char[reader.getMaxStringLength()];
        return constants(CLASS)
                .map(at -> Type.getObjectType(reader.readUTF8(at, buffer)))
                .map(type -> type.getSort() == Type.ARRAY ? type.getElementType() : type)
                .filter(type -> type.getSort() == Type.OBJECT)
                .map(Type::getInternalName)
                .toList();
    }

    List<Reference> usedMembers() {
        char[] buffer = new char[reader.getMaxStringLength()];
        return Stream.of(FIELD, METHOD, INTERFACE_METHOD)
                .flatMap(tag -> constants(tag).map(at -> {
                    int nameAndType = reader.getItem(reader.readUnsignedShort(at + 2));
                    String member =
                            reader.readUTF8(nameAndType, buffer) + ":" + reader.readUTF8(nameAndType + 2, buffer);
                    return new Reference(reader.readClass(at, buffer), member, tag == INTERFACE_METHOD);
                }))
                .toList();
    }

    /** Where the content of each constant with this tag begins. */
    private Stream<Integer> constants(int tag) {
        return IntStream.range(1, reader.getItemCount())
                .map(reader::getItem)
                .filter(at -> at > 0 && reader.readByte(at - 1) == tag)
                .boxed();
    }
}
