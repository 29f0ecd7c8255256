package io.evenjoin.spark.compatibility;

import io.evenjoin.spark.compatibility.ClassFile.Reference;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/**
 * Finds now the linkage errors that the JVM would throw later, each when its line of code first runs: perhaps hours
 * into a job, or halfway through a commit. There is no list to maintain, since it follows the references in our own
 * class files.
 *
 * <pre>
 *   root --&gt; our class --&gt; our class --&gt; ...
 *               |-- uses a class, a field or a method      is it there, and not private?
 *               `-- extends a type                         is each abstract method implemented, and nothing final overridden?
 * </pre>
 */
final class Linkage {
    private static final String SUPER = "$$super$";

    private final ClassLoader loader;
    private final Map<String, Optional<ClassFile>> files = new ConcurrentHashMap<>();
    private final Map<String, List<ClassFile>> hierarchies = new ConcurrentHashMap<>();

    Linkage(ClassLoader loader) {
        this.loader = loader;
    }

    /**
     * What is wrong with the classes that can be reached from the roots. Names have slashes, as in a class file.
     *
     * @param isFollowed whether a class is ours to check
     */
    SortedSet<String> errors(Collection<String> roots, Predicate<String> isFollowed) {
        SortedSet<String> errors = new ConcurrentSkipListSet<>();
        Set<String> seen = new HashSet<>(roots);
        for (List<String> level = List.copyOf(roots); !level.isEmpty(); ) {
            List<String> used = level.parallelStream()
                    .flatMap(name -> file(name).stream())
                    .flatMap(ours -> check(ours, errors).stream())
                    .toList();
            level = used.stream().filter(isFollowed).filter(seen::add).toList();
        }
        return errors;
    }

    /** Returns the classes that it uses. */
    private List<String> check(ClassFile ours, Set<String> errors) {
        List<String> used = ours.usedClasses();
        for (String name : used) {
            if (!isOfJava(name) && file(name).isEmpty()) {
                errors.add("there is no class " + dotted(name));
            }
        }
        for (Reference reference : ours.usedMembers()) {
            if (!isOfJava(reference.owner())) {
                file(reference.owner()).ifPresent(owner -> checkUse(ours, owner, reference, errors));
            }
        }
        checkInheritance(ours, errors);
        return used;
    }

    private void checkUse(ClassFile ours, ClassFile owner, Reference reference, Set<String> errors) {
        if (!reference.isField() && owner.isInterface() != reference.ofInterface()) {
            errors.add(dotted(owner.name) + (owner.isInterface() ? " is an interface" : " is not an interface"));
        }
        for (ClassFile type : reference.member().startsWith("<init>") ? List.of(owner) : hierarchy(owner)) {
            Integer modifiers = type.members.get(reference.member());
            if (modifiers != null
                    && (!Modifier.isPrivate(modifiers) || outermost(type).equals(outermost(ours)))) {
                return;
            }
        }
        errors.add("there is no " + describe(owner, reference.member()));
    }

    private void checkInheritance(ClassFile ours, Set<String> errors) {
        List<ClassFile> types = hierarchy(ours);
        for (ClassFile parent : types.subList(1, types.size())) {
            if (Modifier.isFinal(parent.modifiers)) {
                errors.add(dotted(parent.name) + " is final");
            }
            if (isOfJava(parent.name)) {
                continue;
            }
            parent.members.forEach((member, modifiers) -> {
                if (Modifier.isAbstract(modifiers)
                        && !Modifier.isAbstract(ours.modifiers)
                        && !isImplemented(member, types)) {
                    errors.add("we do not implement the " + describe(parent, member));
                } else if (isFinalMethod(member, modifiers) && ours.members.containsKey(member)) {
                    errors.add("the " + describe(parent, member) + " is final");
                }
            });
        }
    }

    private static boolean isImplemented(String method, List<ClassFile> types) {
        // A Scala trait's method reaches super through such an accessor. Java writes none, and needs none if it
        // replaces the method.
        if (method.contains(SUPER)
                && types.get(0).members.containsKey(method.substring(method.indexOf(SUPER) + SUPER.length()))) {
            return true;
        }
        for (ClassFile type : types) {
            if (!Modifier.isAbstract(type.members.getOrDefault(method, Modifier.ABSTRACT))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isFinalMethod(String member, int modifiers) {
        return (modifiers & (Modifier.FINAL | Modifier.PRIVATE | Modifier.STATIC)) == Modifier.FINAL
                && member.contains("(");
    }

    /** The type itself, and then all that it extends. */
    private List<ClassFile> hierarchy(ClassFile type) {
        List<ClassFile> known = hierarchies.get(type.name);
        if (known == null) {
            Set<ClassFile> types = new LinkedHashSet<>(List.of(type));
            type.supertypes.forEach(name -> file(name).ifPresent(parent -> types.addAll(hierarchy(parent))));
            known = new ArrayList<>(types);
            hierarchies.put(type.name, known);
        }
        return known;
    }

    private Optional<ClassFile> file(String name) {
        return files.computeIfAbsent(name, absent -> {
            try (InputStream content = loader.getResourceAsStream(name + ".class")) {
                return content == null ? Optional.empty() : Optional.of(new ClassFile(content.readAllBytes()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Java's own library, and arrays, stay compatible. */
    private static boolean isOfJava(String name) {
        return name.startsWith("java/") || name.startsWith("[");
    }

    private static String outermost(ClassFile type) {
        return type.name.split("\\$", 2)[0];
    }

    private static String describe(ClassFile owner, String member) {
        return (member.contains("(") ? "method " : "field ") + dotted(owner.name) + "." + member.replace(":(", "(");
    }

    private static String dotted(String name) {
        return name.replace('/', '.');
    }
}
