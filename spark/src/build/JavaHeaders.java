import static java.util.stream.Collectors.joining;

import com.sun.source.tree.*;
import com.sun.source.util.JavacTask;
import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.stream.Stream;
import javax.tools.*;

/**
 * Writes the declarations of Java sources in the syntax of Java 8: {@code java JavaHeaders.java OUT FOLDER...}.
 *
 * <p>Our Java and Scala call each other, so scalac must read the Java before javac can compile it. Scala 2.12, which
 * Spark 3.5 needs, cannot parse records, sealed types or text blocks. It is given these headers instead, and javac gets
 * the real sources.
 */
class JavaHeaders {
    public static void main(String[] arguments) throws IOException {
        Path out = Path.of(arguments[0]);
        for (Path old : javaFiles(out)) {
            Files.delete(old);
        }
        List<Path> sources = new ArrayList<>();
        for (int i = 1; i < arguments.length; i++) {
            sources.addAll(javaFiles(Path.of(arguments[i])));
        }
        JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
        var files = javac.getStandardFileManager(null, null, null).getJavaFileObjectsFromPaths(sources);
        for (CompilationUnitTree unit : ((JavacTask) javac.getTask(null, null, null, null, null, files)).parse()) {
            Path folder =
                    Files.createDirectories(out.resolve(unit.getPackageName().toString()));
            Files.writeString(
                    folder.resolve(Path.of(unit.getSourceFile().getName()).getFileName()),
                    "package " + unit.getPackageName() + ";\n" + list(unit.getImports(), "", "", "")
                            + unit.getTypeDecls().stream()
                                    .map(type -> type((ClassTree) type, false))
                                    .collect(joining()));
        }
    }

    private static List<Path> javaFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
            return files.filter(file -> file.toString().endsWith(".java")).toList();
        }
    }

    private static String type(ClassTree type, boolean nested) {
        String keyword = switch (type.getKind()) {
            case RECORD -> nested ? "static final class " : "final class ";
            case INTERFACE -> "interface ";
            case ANNOTATION_TYPE -> "@interface ";
            case ENUM -> "enum ";
            default -> "class ";
        };
        // By name and parameter types, so that what a record declares replaces what it would be given.
        Map<String, String> members = new LinkedHashMap<>();
        List<String> constants = new ArrayList<>();
        List<VariableTree> components = new ArrayList<>();
        for (Tree member : type.getMembers()) {
            if (member instanceof ClassTree inner) {
                members.put("class " + inner.getSimpleName(), type(inner, true));
            } else if (member instanceof MethodTree method) {
                members.put(key(method.getName(), method.getParameters()), method(type, method));
            } else if (member instanceof VariableTree field) {
                String modifiers = modifiers(field.getModifiers());
                if (field.toString().contains("/*public static final*/")) {
                    constants.add(field.getName().toString());
                } else if (type.getKind() == Tree.Kind.RECORD && !modifiers.contains("static")) {
                    components.add(field);
                    members.putIfAbsent(
                            key(field.getName(), List.of()),
                            "public " + field.getType() + " " + field.getName() + "() {}");
                } else {
                    members.put(field.getName().toString(), modifiers + field.getType() + " " + field.getName() + ";");
                }
            }
        }
        if (type.getKind() == Tree.Kind.RECORD) {
            List<String> parameters = components.stream()
                    .map(field -> field.getType() + " " + field.getName())
                    .toList();
            members.putIfAbsent(
                    key("<init>", components),
                    "public " + type.getSimpleName() + "(" + String.join(", ", parameters) + ") {}");
        }
        return modifiers(type.getModifiers()) + keyword + type.getSimpleName()
                + list(type.getTypeParameters(), "<", ", ", ">")
                + (type.getExtendsClause() == null ? "" : " extends " + type.getExtendsClause())
                + list(
                        type.getImplementsClause(),
                        type.getKind() == Tree.Kind.INTERFACE ? " extends " : " implements ",
                        ", ",
                        "")
                + " {\n" + list(constants, "", ", ", ";\n") + String.join("\n", members.values()) + "\n}\n";
    }

    private static String method(ClassTree owner, MethodTree method) {
        return modifiers(method.getModifiers()) + list(method.getTypeParameters(), "<", ", ", "> ")
                + (method.getReturnType() == null
                        ? owner.getSimpleName()
                        : method.getReturnType() + " " + method.getName())
                + "(" + list(method.getParameters(), "", ", ", "").replaceAll("/\\*.*?\\*/", "") + ")"
                + (method.getBody() == null ? ";" : " {}");
    }

    private static String key(CharSequence name, List<? extends VariableTree> parameters) {
        return name
                + parameters.stream()
                        .map(parameter -> parameter.getType().toString())
                        .toList()
                        .toString();
    }

    private static String modifiers(ModifiersTree modifiers) {
        return modifiers.getFlags().stream()
                .map(flag -> flag + " ")
                .filter(flag -> !flag.contains("sealed"))
                .collect(joining());
    }

    private static String list(List<?> items, String before, String between, String after) {
        return items.isEmpty() ? "" : items.stream().map(Object::toString).collect(joining(between, before, after));
    }
}
