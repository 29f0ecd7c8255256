package io.evenjoin.spark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.xbean.asm9.ClassReader;
import org.apache.xbean.asm9.ClassWriter;
import org.apache.xbean.asm9.Opcodes;
import org.apache.xbean.asm9.tree.ClassNode;
import org.apache.xbean.asm9.tree.MethodNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each fork of Spark here is the real one, with one class changed. */
class CompatibilityTest {
    private static final String CONTEXT = "org/apache/spark/SparkContext";
    private static final String PLAN = "org/apache/spark/sql/execution/SparkPlan";

    /** Every join of ours calls it, and Spark only for a barrier stage. */
    private static final String SLOTS = "maxNumConcurrentTasks";

    @TempDir
    Path folder;

    @Test
    void theSparkOfTheBuildIsCompatible() throws Exception {
        List<String> log = queryInNewProcess(Map.of());

        assertThat(log).noneMatch(line -> line.contains("WARN EvenJoin"));
        assertThat(log)
                .filteredOn(line -> line.startsWith("RESULT"))
                .containsExactly("RESULT 1000 ours", "RESULT 1000 ours");
    }

    @Test
    void aSparkThatLacksAMethodGetsOneWarningAndRunsEveryQueryItself() throws Exception {
        byte[] context = changed(CONTEXT, type -> type.methods.removeIf(method -> method.name.equals(SLOTS)));

        leavesAllToSpark(
                Map.of(CONTEXT + ".class", context), "there is no method org.apache.spark.SparkContext." + SLOTS);
    }

    @Test
    void soDoesASparkOfAnotherLine() throws Exception {
        leavesAllToSpark(withVersion("9.9.0"), "this jar is for Spark " + Compatibility.line());
    }

    @Test
    void soDoesAVendorsSparkUnlessItIsAllowed() throws Exception {
        Map<String, byte[]> vendors = withVersion(Compatibility.line() + ".2-acme-1");

        leavesAllToSpark(vendors, Setting.ALLOW_VENDOR_SPARK.key());
        assertThat(queryInNewProcess(vendors, "-D" + Setting.ALLOW_VENDOR_SPARK.key() + "=true"))
                .contains("RESULT 1000 ours");
    }

    /** Spark 3.5 runs on Java 8 and 11 too, to which our classes are from the future. */
    @Test
    void soDoesAJavaThatIsTooOld() throws Exception {
        Map<String, byte[]> files = new HashMap<>();
        for (String name : List.of("spark/compatibility/Compatibility", "core/error/EvenJoinException")) {
            files.put("io/evenjoin/" + name + ".class", changed("io/evenjoin/" + name, type -> type.version = 999));
        }

        leavesAllToSpark(files, "Java 17");
    }

    @Test
    void findsEveryKindOfDifference() throws IOException {
        assertThat(problem(CONTEXT, type -> method(type, SLOTS).desc = "(Z)I")).contains("there is no method", SLOTS);
        assertThat(problem(CONTEXT, type -> method(type, SLOTS).access = Opcodes.ACC_PRIVATE))
                .contains("there is no method", SLOTS);
        assertThat(problem(CONTEXT, type -> type.access |= Opcodes.ACC_INTERFACE))
                .contains("SparkContext is an interface");
        assertThat(problem(PLAN, type -> type.access |= Opcodes.ACC_FINAL)).contains("SparkPlan is final");
        assertThat(problem(PLAN, type -> method(type, "supportsColumnar").access |= Opcodes.ACC_FINAL))
                .contains("supportsColumnar()Z is final");
        assertThat(problem(
                        PLAN,
                        type -> type.methods.add(new MethodNode(Opcodes.ACC_ABSTRACT, "turbo", "()V", null, null))))
                .contains("we do not implement", "turbo");
        assertThat(problem("org/apache/spark/storage/BlockManager", null)).contains("there is no class");
        assertThat(problem("org/apache/spark/sql/types/DataTypes", type -> type.fields.clear()))
                .contains("there is no field");
    }

    @Test
    void aTableFormatIsCheckedApart() throws IOException {
        ClassLoader withoutDelta = replacing("org/apache/spark/sql/delta/OptimisticTransaction", null);

        assertThat(Compatibility.ofClasses(withoutDelta, Compatibility.RULES)).isEmpty();
        assertThat(Compatibility.ofClasses(withoutDelta, "io.evenjoin.spark.delta.DeltaStrategy"))
                .isPresent();
    }

    private void leavesAllToSpark(Map<String, byte[]> files, String reason) throws Exception {
        List<String> log = queryInNewProcess(files);

        assertThat(log)
                .filteredOn(line -> line.contains("WARN EvenJoin"))
                .singleElement()
                .asString()
                .contains("every query", reason);
        assertThat(log)
                .filteredOn(line -> line.startsWith("RESULT"))
                .containsExactly("RESULT 1000 Spark's", "RESULT 1000 Spark's");
    }

    private static Map<String, byte[]> withVersion(String version) {
        return Map.of("spark-version-info.properties", ("version=" + version).getBytes(UTF_8));
    }

    /** @param change null to remove the class */
    private static String problem(String name, Consumer<ClassNode> change) throws IOException {
        return Compatibility.ofClasses(
                        replacing(name, change == null ? null : changed(name, change)), Compatibility.RULES)
                .orElseThrow();
    }

    private static ClassLoader replacing(String name, byte[] content) {
        return new ClassLoader() {
            @Override
            public InputStream getResourceAsStream(String resource) {
                return resource.equals(name + ".class")
                        ? Optional.ofNullable(content)
                                .map(ByteArrayInputStream::new)
                                .orElse(null)
                        : super.getResourceAsStream(resource);
            }
        };
    }

    private static MethodNode method(ClassNode type, String name) {
        return type.methods.stream()
                .filter(method -> method.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static byte[] changed(String name, Consumer<ClassNode> change) throws IOException {
        ClassNode type = new ClassNode();
        new ClassReader(name).accept(type, 0);
        change.accept(type);
        ClassWriter writer = new ClassWriter(0);
        type.accept(writer);
        return writer.toByteArray();
    }

    /** Runs {@link #main} with these files first on the class path, and returns its log. */
    private List<String> queryInNewProcess(Map<String, byte[]> files, String... options) throws Exception {
        Path first = Files.createTempDirectory(folder, "classes");
        for (var file : files.entrySet()) {
            Files.createDirectories(first.resolve(file.getKey()).getParent());
            Files.write(first.resolve(file.getKey()), file.getValue());
        }
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(options));
        command.addAll(List.of("-cp", first + File.pathSeparator + System.getProperty("java.class.path")));
        command.addAll(
                List.of(CompatibilityTest.class.getName(), first.resolve("out").toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String log = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(log).isZero();
        return log.lines().toList();
    }

    /** Writes a join and reads it back, in each of two sessions. */
    public static void main(String[] arguments) throws Exception {
        for (int session = 0; session < 2; session++) {
            try (SparkSession spark = SparkSession.builder()
                    .master("local[2]")
                    .config("spark.ui.enabled", false)
                    .config("spark.sql.shuffle.partitions", 2)
                    .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                    .config("spark.evenjoin.mode", "always")
                    .getOrCreate()) {
                Dataset<Row> join =
                        spark.sql("SELECT a.id FROM range(100) a JOIN range(100) b ON a.id % 10 = b.id % 10");
                join.write().format("parquet").mode("overwrite").save(arguments[0]);
                boolean isOurs = join.queryExecution().executedPlan().toString().contains("EvenJoin");
                System.out.println(
                        "RESULT " + spark.read().parquet(arguments[0]).count() + (isOurs ? " ours" : " Spark's"));
            }
        }
    }
}
