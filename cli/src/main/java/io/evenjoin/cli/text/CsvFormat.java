package io.evenjoin.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.rows.FileRows;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.csv.CSVOptions;
import org.apache.spark.sql.catalyst.csv.UnivocityParser;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.util.SerializableConfiguration;
import scala.Function1;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Spark's CSV format. It splits a file by lines, and so reads only plain files, for which that is exact. Any other file
 * is one task, in which {@link CsvRecords} gives the fields and Spark converts them. Spark's own {@code multiLine} would
 * change the line ends inside a field, and takes a quoted empty field for null.
 */
@SuppressWarnings("serial") // Only its readers are sent to tasks.
final class CsvFormat extends CSVFileFormat {
    private static final char[] LOST_BY_SPARK = {'\n', '\r', '\0', '\uFEFF'};

    private final ReadOptions options;
    private final Set<String> declared;
    private final Set<Path> notPlain;

    /** @param declared the columns to which the patterns of dates and times apply */
    CsvFormat(ReadOptions options, Set<String> declared, Set<Path> notPlain) {
        this.declared = Set.copyOf(declared);
        this.options = options;
        this.notPlain = Set.copyOf(notPlain);
    }

    static boolean isPlain(ReadOptions options) {
        return options.encoding().equals(UTF_8)
                && options.skippedLines() == 0
                && !options.flag("trim", false)
                && options.find("sep").orElseThrow().matches("[^ ]");
    }

    /**
     * Spark also drops a line of blanks, though tabs may be separators. In a field that it skips, it misreads doubled quotes.
     *
     * @param quoting the quote and the escape
     */
    static boolean isPlain(String[] record, String quoting) {
        boolean isBlank = true;
        for (String field : record) {
            if (field != null
                    && (field.isEmpty()
                            || (!quoting.isEmpty()
                                    && (field.indexOf(quoting.charAt(0)) >= 0 || field.indexOf(quoting.charAt(1)) >= 0))
                            || StringUtils.containsAny(field, LOST_BY_SPARK))) {
                return false;
            }
            isBlank = isBlank && StringUtils.trimToNull(field) == null;
        }
        return !isBlank;
    }

    /** Turns a field into a value as Spark holds it. It is for one thread. */
    static Function<String, Object> converter(DataType type, ReadOptions options, String timeZone) {
        String nullValue = options.find("nullValue").orElse(null);
        if (type instanceof StringType) {
            return field -> Objects.equals(field, nullValue) ? null : UTF8String.fromString(field);
        }
        CSVOptions parsed =
                new CSVOptions(Map.from(asScala(options.with(TextLayout.STRICT).values())), false, timeZone);
        Function1<String, Object> convert =
                new UnivocityParser(new StructType(), parsed).makeConverter("field", type, true);
        return field -> StringUtils.isEmpty(field) ? null : convert.apply(field);
    }

    @Override
    public boolean isSplitable(SparkSession spark, Map<String, String> sparkOptions, Path file) {
        return !notPlain.contains(file) && super.isSplitable(spark, sparkOptions, file);
    }

    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReader(
            SparkSession spark,
            StructType columns,
            StructType partitions,
            StructType required,
            Seq<Filter> filters,
            Map<String, String> sparkOptions,
            Configuration hadoop) {
        String timeZone = spark.sessionState().conf().sessionLocalTimeZone();
        ZoneAbbreviations zones = new ZoneAbbreviations(options, declared, timeZone);
        if (zones.mayOccurIn(columns)) {
            return zones.reader(
                    columns,
                    required,
                    (all, some) -> buildReader(
                            spark, all, partitions, some, filters.toList().take(0), sparkOptions, hadoop));
        }
        return new FileReader(
                super.buildReader(spark, columns, partitions, required, filters, sparkOptions, hadoop),
                notPlain,
                options,
                declared,
                timeZone,
                columns,
                required,
                JavaSparkContext.fromSparkContext(spark.sparkContext())
                        .broadcast(new SerializableConfiguration(hadoop)));
    }

    private record FileReader(
            Function1<PartitionedFile, Iterator<InternalRow>> plain,
            Set<Path> notPlain,
            ReadOptions options,
            Set<String> declared,
            String timeZone,
            StructType columns,
            StructType required,
            Broadcast<SerializableConfiguration> hadoop)
            implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
        @Override
        public Iterator<InternalRow> apply(PartitionedFile file) {
            if (!notPlain.contains(file.toPath())) {
                return plain.apply(file);
            }
            CsvRecords records = Uncheck.get(
                    () -> new CsvRecords(file.toPath(), options, hadoop.value().value()));
            int[] positions =
                    Stream.of(required.names()).mapToInt(columns::fieldIndex).toArray();
            ReadOptions ofInferred = options.find("nullValue")
                    .map(text -> new ReadOptions(java.util.Map.of("nullValue", text)))
                    .orElse(ReadOptions.NONE);
            List<Function<String, Object>> converters = Stream.of(required.fields())
                    .map(column -> converter(
                            column.dataType(), declared.contains(column.name()) ? options : ofInferred, timeZone))
                    .toList();
            return new FileRows(
                    records,
                    Stream.iterate(records.next(), Objects::nonNull, previous -> records.next())
                            .skip(options.flag("header", true) ? 1 : 0)
                            .<InternalRow>map(fields -> {
                                Object[] values = new Object[positions.length];
                                Arrays.setAll(values, i -> converters.get(i).apply(fields[positions[i]]));
                                return new GenericInternalRow(values);
                            })
                            .iterator());
        }
    }
}
