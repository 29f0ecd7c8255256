package io.evenjoin.cluster.layout;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.ZipFile;
import org.apache.commons.lang3.SerializationUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Function1;

class LambdaJarTest {
    private static final URL SCALA =
            Function1.class.getProtectionDomain().getCodeSource().getLocation();
    private static final List<String> OWNERS = List.of(
            "scala/Function1",
            "scala/Function$",
            "scala/collection/ArrayOps$",
            "scala/collection/IterableOnceOps",
            "scala/collection/StringOps$",
            "scala/concurrent/Future",
            "scala/Absent");

    @TempDir
    private Path folder;

    @Test
    void aLambdaHasTheSerialisedFormAndTheValuesOfTheJvmsOwn() throws Exception {
        try (URLClassLoader changed = loader(write(any -> true));
                URLClassLoader original = new URLClassLoader(new URL[] {SCALA}, null)) {
            Serializable lambda = identityTwice(changed);
            byte[] sent = SerializationUtils.serialize(lambda);

            assertThat(lambda.getClass().getName()).startsWith("scala.Function1$$Function$");
            assertThat(lambda.getClass().isSynthetic()).isTrue();
            assertThat(sent).isEqualTo(SerializationUtils.serialize(identityTwice(original)));
            assertThat(SerializationUtils.<Function1<String, String>>deserialize(sent)
                            .apply("a"))
                    .isEqualTo("a");
            assertThat(changed.loadClass("scala.Function1")
                            .getMethod("apply", Object.class)
                            .invoke(lambda, "b"))
                    .isEqualTo("b");
        }
    }

    @Test
    void theJvmVerifiesEveryClass() throws Exception {
        Path jar = write(any -> true);
        try (URLClassLoader changed = loader(jar)) {
            assertThat(classesOf(jar))
                    .hasSizeGreaterThan(40)
                    .allSatisfy(name -> Class.forName(name.replace('/', '.'), true, changed));
        }
    }

    @Test
    void onlyTheListedLambdasAndTheirOwnersAreInTheJar() throws IOException {
        List<String> listed = List.of("scala/Function1$$Function$1", "scala/Function$");

        assertThat(LambdaJar.ownersOf(listed)).containsExactly("scala/Function1");
        assertThat(classesOf(write(listed::contains))).containsExactly(listed.get(0), "scala/Function1");
    }

    @Test
    void theJarDoesNotHideALibraryThatWasReplaced() throws IOException {
        Installation installation = new Installation(folder);
        Path library =
                Files.createFile(Files.createDirectory(folder.resolve("jars")).resolve("spark-1.jar"));
        Files.setLastModifiedTime(library, FileTime.fromMillis(1000));
        Files.setLastModifiedTime(Files.createFile(installation.lambdaJar()), FileTime.fromMillis(2000));
        Files.writeString(installation.lambdaSources(), installation.libraryStamps());
        assertClassPath(installation.lambdaJar() + File.pathSeparator + library);

        Path upgraded = Files.move(library, library.resolveSibling("spark-2.jar"));
        assertClassPath(upgraded.toString());

        Files.setLastModifiedTime(Files.move(upgraded, library), FileTime.fromMillis(3000));
        assertClassPath(library.toString());

        Files.setLastModifiedTime(library, FileTime.fromMillis(0));
        assertClassPath(library.toString());

        Files.setLastModifiedTime(Files.writeString(library, "patched"), FileTime.fromMillis(1000));
        assertClassPath(library.toString());
    }

    /** The launcher must agree. Its JVM here is a script that prints the class path. */
    private void assertClassPath(String expected) throws IOException {
        Installation installation = new Installation(folder);
        Path java = Files.createDirectories(folder.resolve("bin")).resolve("java");
        assertThat(Files.writeString(java, "echo -n \"$CLASSPATH\"").toFile().setExecutable(true))
                .isTrue();
        Files.copy(Path.of("../cli/src/main/dist/bin/evenjoin"), installation.launcher(), REPLACE_EXISTING);
        ProcessBuilder launcher =
                new ProcessBuilder("bash", installation.launcher().toString());
        launcher.environment().keySet().retainAll(List.of("PATH"));
        launcher.environment().put("JAVA_HOME", folder.toString());

        assertThat(launcher.start().getInputStream()).hasContent(expected + ":");
        assertThat(installation.archivedJars()).isEqualTo(expected);
    }

    private Path write(Predicate<String> isWanted) throws IOException {
        Path jar = folder.resolve("lambdas.jar");
        LambdaJar.write(jar, getClass().getClassLoader(), OWNERS, isWanted);
        return jar;
    }

    private static URLClassLoader loader(Path jar) throws IOException {
        return new URLClassLoader(new URL[] {jar.toUri().toURL(), SCALA}, null);
    }

    private static List<String> classesOf(Path jar) throws IOException {
        try (ZipFile entries = new ZipFile(jar.toFile())) {
            return entries.stream()
                    .map(entry -> entry.getName().replace(".class", ""))
                    .toList();
        }
    }

    /** A lambda that has captured another. */
    private static Serializable identityTwice(ClassLoader scala) throws ReflectiveOperationException {
        Class<?> function = scala.loadClass("scala.Function1");
        Object none = scala.loadClass("scala.collection.immutable.Nil$")
                .getField("MODULE$")
                .get(null);
        Object identity = scala.loadClass("scala.Function")
                .getMethod("chain", scala.loadClass("scala.collection.Seq"))
                .invoke(null, none);
        return (Serializable) function.getMethod("andThen", function).invoke(identity, identity);
    }
}
