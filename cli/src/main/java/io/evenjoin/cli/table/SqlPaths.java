package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.TableFiles;
import io.evenjoin.storage.version.FileVersion;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.GlobPattern;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.PartitioningAwareFileIndex;
import scala.Option;
import scala.collection.immutable.List$;

/** Reads the paths that SQL names as {@code join} does. A table whose files are unchanged is opened once for all statements. */
final class SqlPaths {
    /** Spark's, so that the same SQL has the same rows there. With the header of {@code join}, a file without one would lose a row. */
    private static final ReadOptions CSV_DEFAULTS =
            new ReadOptions(Map.of("header", "false", "sep", ",", "trim", "false"));

    /** The options of Spark's that select files. */
    private static final Pattern FILTERS = Pattern.compile("pathglobfilter|modified(before|after)");

    /** Those that ask for what this reader does in any case, or that the listing has followed. */
    private static final Pattern SETTLED = Pattern.compile(
            "(?is)(path|basePath|mergeSchema|recursiveFileLookup|samplingRatio|" + FILTERS + ")=.*|mode=FAILFAST");

    private final Map<List<Object>, Opened> opened = new ConcurrentHashMap<>();

    private record Opened(Map<Path, FileVersion> versions, FileTable table) {}

    /** @param roots the matches of its pattern, or the table's own root */
    private record Listed(TableFiles files, List<Path> roots) {}

    LogicalPlan read(SparkSession spark, String format, String path, ReadOptions given) {
        try {
            Configuration hadoop = spark.sessionState().newHadoopConf();
            Listed listed = list(spark, path, given, hadoop);
            ReadOptions options = forOurReader(format, given);
            Map<Path, FileVersion> versions = listed.files().versions().byPath();
            FileTable table = opened.compute(
                            List.of(
                                    listed.files().root(),
                                    options,
                                    spark.sessionState().conf().sessionLocalTimeZone()),
                            (key, earlier) ->
                                    earlier != null && earlier.versions().equals(versions)
                                            ? earlier
                                            : new Opened(
                                                    versions,
                                                    Uncheck.get(() -> FileTable.of(
                                                            hadoop, listed.files(), options, csvDefaults(given)))))
                    .table();
            return relation(
                    spark, (LogicalRelation) table.read(spark).queryExecution().analyzed(), listed);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (EvenJoinException failure) {
            throw new EvenJoinException(failure.code(), failure.problem(), remedyInSql(failure), failure);
        }
    }

    private static Listed list(SparkSession spark, String path, ReadOptions options, Configuration hadoop)
            throws IOException {
        Map<String, String> filters = new HashMap<>(options.values());
        filters.keySet().removeIf(FILTERS.asMatchPredicate().negate());
        Optional<String> base = options.find("basePath");
        try {
            if (filters.isEmpty() && base.isEmpty() && !new GlobPattern(path).hasWildcard()) {
                TableFiles files = TableFiles.list(hadoop, path);
                return new Listed(files, List.of(files.root()));
            }
        } catch (EvenJoinException failure) {
            // Spark's listing knows what an overwrite has set aside, and which interrupted write this statement mends.
            if (failure.code() != ErrorCode.INCOMPLETE_INPUT
                    && !(failure.getCause() instanceof FileNotFoundException)) {
                throw failure;
            }
        }
        // Its analysis waits out a commit. The statement's own plan refuses an interrupted one.
        filters.put("recursiveFileLookup", "true");
        LogicalPlan guarded = spark.read()
                .format("binaryFile")
                .options(filters)
                .load(path)
                .queryExecution()
                .analyzed();
        FileIndex index = ((HadoopFsRelation) ((LogicalRelation) guarded).relation()).location();
        List<FileStatus> files = asJava(index.listFiles(List$.MODULE$.empty(), List$.MODULE$.empty())).stream()
                .flatMap(folder -> asJava(folder.files()).stream())
                .map(file -> file.fileStatus())
                .toList();
        // A pattern is as deep as its matches, so only the folders below those give partition columns, as in Spark.
        Path root = TableFiles.qualified(hadoop, base.orElse(path));
        return new Listed(TableFiles.of(root.getFileSystem(hadoop), root, files), asJava(index.rootPaths()));
    }

    private static ReadOptions forOurReader(String format, ReadOptions given) {
        Map<String, String> options = new HashMap<>(given.values());
        options.entrySet()
                .removeIf(option -> SETTLED.matcher(option.getKey() + "=" + option.getValue())
                        .matches());
        options.put(ReadOptions.FORMAT, format);
        return new ReadOptions(options);
    }

    private static ReadOptions csvDefaults(ReadOptions given) {
        return given.find("quote").equals(Optional.of("")) ? CSV_DEFAULTS : CSV_DEFAULTS.with(Map.of("escape", "\\"));
    }

    /** The marks of inferred text stay in the table's schema, and out of the plan's columns, which a result would store. */
    private static LogicalPlan relation(SparkSession spark, LogicalRelation scan, Listed listed) {
        HadoopFsRelation files = (HadoopFsRelation) scan.relation();
        List<AttributeReference> columns = asJava(scan.output()).stream()
                .map(column -> column.withMetadata(NumbersAsText.withoutMarks(column.metadata())))
                .toList();
        HadoopFsRelation withRoots = new HadoopFsRelation(
                ListedFileIndex.of(
                        spark,
                        listed.roots(),
                        listed.files(),
                        ((PartitioningAwareFileIndex) files.location()).partitionSpec()),
                files.partitionSchema(),
                files.dataSchema(),
                Option.empty(),
                files.fileFormat(),
                files.options(),
                spark);
        return new LogicalRelation(withRoots, asScala(columns).toSeq(), Option.empty(), false, Option.empty());
    }

    private static String remedyInSql(EvenJoinException failure) {
        String remedy = failure.remedy().replaceFirst(" For one table only.*", "");
        return remedy.contains("--option") || failure.code() == ErrorCode.BAD_OPTION
                ? remedy.replace("--option", "the option")
                        + " In SQL, options follow the path, as in csv.`/t` WITH (header = true), or go in a view's OPTIONS."
                        + " A table or view that lists its columns is read by Spark, with any of Spark's options."
                : remedy;
    }
}
