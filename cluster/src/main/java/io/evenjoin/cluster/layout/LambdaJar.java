package io.evenjoin.cluster.layout;

import static org.apache.xbean.asm9.Opcodes.ACC_PRIVATE;
import static org.apache.xbean.asm9.Opcodes.INVOKESTATIC;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.xbean.asm9.ClassReader;
import org.apache.xbean.asm9.ClassWriter;
import org.apache.xbean.asm9.Handle;
import org.apache.xbean.asm9.commons.Method;
import org.apache.xbean.asm9.tree.AbstractInsnNode;
import org.apache.xbean.asm9.tree.ClassNode;
import org.apache.xbean.asm9.tree.InvokeDynamicInsnNode;
import org.apache.xbean.asm9.tree.MethodInsnNode;
import org.apache.xbean.asm9.tree.MethodNode;

/**
 * Makes the classes of Scala's lambdas ahead of time, so that they can be in the {@link ClassArchive}. The JVM archives
 * no serialisable lambda, and would generate thousands in every process. See journal/fixed-cost.md.
 *
 * <pre>
 *   in the library    Owner: invokedynamic apply
 *   in this jar       Owner: invokestatic Owner$$Function$7.create      and the {@link LambdaClass} of that name
 * </pre>
 *
 * Nothing else of the owner changes, so the jar only needs to come before the libraries on the class path.
 */
final class LambdaJar {
    private static final String INFIX = "$$Function$";

    private LambdaJar() {}

    /** The classes whose lambdas are among these classes. */
    static List<String> ownersOf(Collection<String> names) {
        return names.stream()
                .filter(name -> name.contains(INFIX))
                .map(name -> name.substring(0, name.lastIndexOf(INFIX)))
                .distinct()
                .toList();
    }

    /**
     * Class names have slashes, as in a class file.
     *
     * @param isWanted whether to make the lambda's class of this name
     */
    static void write(Path jar, ClassLoader libraries, Collection<String> owners, Predicate<String> isWanted)
            throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
            out.setLevel(Deflater.BEST_SPEED);
            for (String owner : owners) {
                try (InputStream original = libraries.getResourceAsStream(owner + ".class")) {
                    Map<String, byte[]> classes = original == null ? Map.of() : rewrite(original, isWanted);
                    for (Map.Entry<String, byte[]> type : classes.entrySet()) {
                        out.putNextEntry(new ZipEntry(type.getKey() + ".class"));
                        out.write(type.getValue());
                    }
                }
            }
        }
    }

    /** Returns the class and those of its lambdas by name, or nothing if it stays as it is. */
    private static Map<String, byte[]> rewrite(InputStream original, Predicate<String> isWanted) throws IOException {
        ClassNode owner = new ClassNode();
        new ClassReader(original).accept(owner, 0);
        Map<String, byte[]> classes = new LinkedHashMap<>();
        int sites = 0;
        for (MethodNode method : owner.methods) {
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                if (instruction instanceof InvokeDynamicInsnNode site) {
                    Optional.of(owner.name + INFIX + sites++)
                            .filter(isWanted)
                            .flatMap(name -> LambdaClass.of(
                                    name,
                                    owner.name,
                                    new Method(site.name, site.desc),
                                    site.bsm,
                                    List.of(site.bsmArgs)))
                            .filter(lambda -> isVisible(lambda.body(), owner))
                            .ifPresent(lambda -> {
                                classes.put(lambda.name(), lambda.bytes());
                                method.instructions.set(
                                        site,
                                        new MethodInsnNode(
                                                INVOKESTATIC, lambda.name(), LambdaClass.FACTORY, site.desc));
                            });
                }
            }
        }
        if (!classes.isEmpty()) {
            ClassWriter changed = new ClassWriter(0);
            owner.accept(changed);
            classes.put(owner.name, changed.toByteArray());
        }
        return classes;
    }

    /** Java's lambdas have private bodies. To open those would change the owner's {@code serialVersionUID}. */
    private static boolean isVisible(Handle body, ClassNode owner) {
        return owner.methods.stream()
                .anyMatch(method -> method.name.equals(body.getName())
                        && method.desc.equals(body.getDesc())
                        && (method.access & ACC_PRIVATE) == 0);
    }
}
