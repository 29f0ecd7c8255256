package io.evenjoin.harness.bench;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Each engine's command line. */
record Commands(BenchOptions options, Site site, Scratch scratch, Tables tables, Store store, Peers peers) {
    private static final String STATEMENTS = "io.evenjoin.peers.SparkStatements";
    private static final String DUCKDB_OUTPUT =
            "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE_BYTES '32MB', PER_THREAD_OUTPUT";

    List<String> join(Engine engine, Job job, Path result) throws IOException, InterruptedException {
        String left = sparkScan(tables.left());
        String right = sparkScan(tables.right());
        return switch (engine) {
            case EVENJOIN -> evenJoin(Shell.HOME, job, result);
            case BASELINE -> evenJoin(options.baseline, job, result);
            case EVENJOIN_SQL ->
                spark(
                        engine,
                        site.sparkJvmOptions(),
                        view("lefts", tables.left()),
                        view("rights", tables.right()),
                        write(job.query("lefts", "rights"), result));
            case SPARK -> sparkJoin(engine, job.query(left, right), result);
            case SPARK_TUNED, COMET -> sparkJoin(engine, hashJoin(job.query(left, right)), result);
            case SPARK_SALTED ->
                sparkJoin(engine, hashJoin(Salts.query(job, left, right, sparkScan(scratch.heavyKeys()))), result);
            case DUCKDB -> duckDb("COPY (%s) TO '%s' (%s)".formatted(job.duckDbQuery(), result, DUCKDB_OUTPUT));
            case SAIL, POLARS, DATAFUSION, CLICKHOUSE -> python(engine, job, result);
            case FLOOR -> throw new IllegalArgumentException("The floor is not a process");
        };
    }

    /** A local stock Spark, with our jar unless the engine is a peer. It reads its statements from its input. */
    static List<String> session(RunOptions options, Scratch scratch, Peers peers, Engine engine)
            throws IOException, InterruptedException {
        return session(
                options,
                scratch,
                peers,
                engine,
                engine.isPeer() ? Optional.empty() : Optional.of(peers.checkout()),
                Site.LOCAL_SPARK);
    }

    /** The same with the jar of any checkout, or with none, and on any master. */
    static List<String> session(
            RunOptions options, Scratch scratch, Peers peers, Optional<Path> checkout, List<String> where)
            throws IOException, InterruptedException {
        return session(
                options, scratch, peers, checkout.isPresent() ? Engine.EVENJOIN_SQL : Engine.SPARK, checkout, where);
    }

    private static List<String> session(
            RunOptions options,
            Scratch scratch,
            Peers peers,
            Engine engine,
            Optional<Path> checkout,
            List<String> where)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("env", "SPARK_HOME=" + scratch.sparkHome()));
        command.addAll(spark(options, scratch, peers, engine, where));
        command.addAll(submitted(checkout, where));
        return command;
    }

    List<String> readInSpark(Path result) throws IOException, InterruptedException {
        return spark(Engine.SPARK, Site.LOCAL_SPARK, "SELECT bit_xor(xxhash64(*)) FROM parquet.`" + result + "`");
    }

    List<String> readInDuckDb(Path result) {
        return duckDb("SELECT bit_xor(hash(*COLUMNS(*))) FROM " + DuckDb.scan(result));
    }

    private List<String> evenJoin(Path checkout, Job job, Path result) {
        List<String> command = new ArrayList<>(List.of("env"));
        options.heap.ifPresent(heap -> command.add("EVENJOIN_HEAP=" + heap));
        command.addAll(
                List.of(checkout + "/evenjoin", "join", store.locate(tables.left()), store.locate(tables.right())));
        command.addAll(List.of("--on", String.join(",", job.keys()), "--out", store.locate(result)));
        command.addAll(List.of("--how", job.how().name().toLowerCase(Locale.ROOT)));
        job.where().ifPresent(where -> command.addAll(List.of("--where", where)));
        command.addAll(site.evenJoinOptions());
        options.settings.forEach((key, value) -> command.addAll(List.of("--conf", key + "=" + value)));
        return command;
    }

    private List<String> sparkJoin(Engine engine, String query, Path result) throws IOException, InterruptedException {
        return spark(engine, site.sparkJvmOptions(), write(query, result));
    }

    private String view(String name, Path folder) {
        return "CREATE TEMP VIEW %s USING parquet OPTIONS (path '%s')".formatted(name, store.locate(folder));
    }

    private String write(String query, Path result) {
        return "INSERT OVERWRITE DIRECTORY '" + store.locate(result) + "' USING parquet " + query;
    }

    private List<String> spark(Engine engine, List<String> where, String... statements)
            throws IOException, InterruptedException {
        List<String> command = spark(options, scratch, peers, engine, where);
        command.addAll(engine == Engine.EVENJOIN_SQL ? submitted(Optional.of(Shell.HOME), where) : List.of(STATEMENTS));
        command.addAll(List.of(statements));
        return command;
    }

    private static List<String> spark(
            RunOptions options, Scratch scratch, Peers peers, Engine engine, List<String> where)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(Shell.JAVA, "@" + Shell.HOME + "/config/spark-jvm.options"));
        command.add(options.heap.map(heap -> "-Xmx" + heap).orElse("-XX:MaxRAMPercentage=50"));
        // The JVM's own warnings would otherwise be among the rows.
        command.addAll(List.of("-Xlog:disable", "-Xlog:all=warning:stderr"));
        if (!engine.isDefaultSpark()) {
            command.add("-XX:+UseParallelGC");
        }
        Map<String, String> settings = SparkSettings.of(engine, options.cores, memoryBytes() / 2);
        command.addAll(where);
        settings.put("spark.local.dir", scratch.spill().toString());
        settings.put("spark.sql.warehouse.dir", scratch.spill().toString());
        settings.putAll(options.settings);
        settings.forEach((key, value) -> command.add("-D" + key + "=" + value));
        command.addAll(List.of("-cp", peers.classPath(engine)));
        return command;
    }

    /** What the script spark-submit starts. */
    private static List<String> submitted(Optional<Path> checkout, List<String> where) {
        List<String> words = new ArrayList<>(List.of("org.apache.spark.deploy.SparkSubmit"));
        // SparkSubmit ignores the system property spark.master, and would run on local[*].
        where.stream()
                .filter(option -> option.startsWith("-Dspark.master="))
                .forEach(option -> words.add(option.replace("-Dspark.master=", "--master=")));
        checkout.ifPresent(
                root -> words.addAll(List.of("--jars", root.toAbsolutePath() + "/spark/target/evenjoin-spark*.jar")));
        words.addAll(List.of("--class", STATEMENTS, "spark-internal"));
        return words;
    }

    private List<String> duckDb(String sql) {
        String classPath = System.getProperty("java.class.path");
        return List.of(
                Shell.JAVA,
                "-cp",
                classPath,
                DuckDb.class.getName(),
                scratch.spill().toString(),
                sql);
    }

    private List<String> python(Engine engine, Job job, Path result) throws IOException, InterruptedException {
        return Stream.of(
                        peers.python(),
                        Peers.PROJECT.resolve("join.py"),
                        engine,
                        tables.left(),
                        tables.right(),
                        result,
                        scratch.spill(),
                        job.query("lefts", "rights"))
                .map(Object::toString)
                .toList();
    }

    private String sparkScan(Path folder) {
        return "parquet.`" + store.locate(folder) + "`";
    }

    private static String hashJoin(String query) {
        return query.replaceFirst("SELECT", "SELECT /*+ SHUFFLE_HASH(r) */");
    }

    private static long memoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
