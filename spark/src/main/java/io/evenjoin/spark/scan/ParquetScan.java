package io.evenjoin.spark.scan;

import io.evenjoin.core.batch.BatchSource;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StoredWidth;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.side.Measurement;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.nested.LeafColumns;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.JavaSerialized;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.scan.ScanEligibility.Checked;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.PreferredHosts;
import io.evenjoin.storage.scan.ChunkPrefetcher;
import io.evenjoin.storage.scan.DictionarySampler;
import io.evenjoin.storage.scan.Footer;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.PageSizes.Measured;
import io.evenjoin.storage.scan.PrunedFile;
import io.evenjoin.storage.scan.RowGroupSampler;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.Splits.FileRows;
import io.evenjoin.storage.scan.StreamReuse;
import io.evenjoin.storage.scan.WidthSampler;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.util.SerializableConfiguration;

/**
 * A Parquet table that we read ourselves, straight into batches and in tasks of equal size. It
 * replaces Spark's scan only where both give the same rows, and falls back to Spark's reader for
 * single columns.
 */
public final class ParquetScan {
    /** Threads that read footers mostly wait for the file system. */
    private static final int FOOTER_THREADS = 64;

    /** A smaller table is joined in about the time that it takes to choose its dictionaries. */
    private static final int MIN_BATCHES_FOR_DICTIONARIES = 256;

    /** Every task gets a side's dictionaries, which take at most this much together. */
    private static final long DICTIONARY_BYTES = 4 << 20;

    private static final int MAX_DICTIONARIES = 128;

    /** Room for a row group of the usual 128 MiB. */
    private static final long MAX_PREFETCH_BYTES = 160 << 20;

    private final FileSourceScanExec scan;
    private final JavaSparkContext context;
    private final ScanListing listing;

    /** What we read ourselves: the scan's flat columns, and those of {@link #leaves}. */
    private final Map<ExprId, ScanColumn> ownColumns = new HashMap<>();

    private final Map<ExprId, List<Attribute>> leaves = new HashMap<>();
    private final Broadcast<SerializableConfiguration> hadoop;
    private final List<FileRows> readableFiles;
    private final List<Checked> checked;
    private final ScanSplits splits;
    private final List<String> fields;
    private boolean measured;
    private boolean leftToWorkers;

    private ParquetScan(FileSourceScanExec scan, ScanEligibility eligibility, Function<Footer, BitSet> filter) {
        this.scan = scan;

        context = JavaSparkContext.fromSparkContext(scan.session().sparkContext());

        Configuration settings = scan.relation()
                .sparkSession()
                .sessionState()
                .newHadoopConfWithOptions(scan.relation().options());
        settings.set(
                ChunkPrefetcher.SETTING,
                Setting.WHOLE_CHUNKS.choice(
                        scan.relation().sparkSession().sessionState().conf(), "off", "auto", "always"));
        listing = new ScanListing(scan, settings);
        if (listing.isReadByWorkers()) {
            StreamReuse.allowIn(settings);
        }
        hadoop = context.broadcast(new SerializableConfiguration(settings));
        checked = eligibility.checkAll(scan, listing, filter, hadoop);
        readableFiles = checked.stream().map(Checked::rows).toList();
        fields = eligibility.fields();
        Map<InputFile, PrunedFile> pruned = new HashMap<>();
        checked.forEach(file -> pruned.put(file.rows().file(), PrunedFile.of(file.rows(), file.pruned()::get)));
        splits = new ScanSplits(
                readableFiles,
                pruned,
                listing,
                checked.stream().mapToDouble(Checked::sharedPart).average().orElse(0));
        Map<String, List<ScanColumn>> byName =
                eligibility.columns().stream().collect(Collectors.groupingBy(ScanColumn::name));
        checked.forEach(file -> file.unsupported().forEach(byName::remove));
        List<Attribute> output = Expressions.list(scan.output());
        for (int index = 0; index < fields.size(); index++) {
            if (byName.containsKey(fields.get(index))) {
                addOwn(output.get(index), byName.get(fields.get(index)));
            }
        }
    }

    /** Whether the session lets our reader take nested columns. */
    public static boolean readsLeaves(SQLConf conf) {
        return Boolean.parseBoolean(Setting.NESTED_LEAVES.choice(conf, "true", "false"));
    }

    /** Reads every footer, and is empty if the whole table needs Spark's scan. */
    public static Optional<ParquetScan> of(FileSourceScanExec scan) {
        return of(scan, (Function<Footer, BitSet> & Serializable) footer -> new BitSet());
    }

    /** The same without the row groups that the scan's filters rule out. The caller must still apply those filters. */
    public static Optional<ParquetScan> pruned(FileSourceScanExec scan) {
        return of(scan, new RowGroupFilter(scan));
    }

    private static Optional<ParquetScan> of(FileSourceScanExec scan, Function<Footer, BitSet> filter) {
        return ScanEligibility.of(scan)
                .map(eligibility -> new ParquetScan(scan, eligibility, filter))
                .filter(ours ->
                        ours.readableFiles.size() == ours.listing.files().size());
    }

    /** How our reader knows a column. Empty if it cannot read the type. */
    public static Optional<ScanColumn> columnOf(Attribute column) {
        return ScanEligibility.column(new StructField(column.name(), column.dataType(), true, column.metadata()));
    }

    /**
     * Finds the sizes that the footers do not give, or returns the tasks that will. Until those have run, the splits go
     * by the footers.
     */
    public synchronized Optional<Measurement<?>> measure(Tuning tuning) {
        if (!measured) {
            PageMeasurement pages = new PageMeasurement(checked, fields, tuning, hadoop);
            leftToWorkers = !pages.suitsDriver();
            if (leftToWorkers) {
                return Optional.of(pages.onWorkers(context.sc(), listing, this::refine));
            }
            refine(pages.onDriver());
        }
        return Optional.empty();
    }

    private synchronized void refine(List<Measured> sizes) {
        splits.refine(sizes);
        measured = true;
    }

    /** Makes the tasks shorter, for a caller that computes much for each row. To be called before anything else. */
    public void expectSlowRows() {
        splits.expectSlowRows();
    }

    /** Cuts each task into so many pieces. */
    public void divide(Tuning tuning, List<Integer> pieces) {
        splits(tuning).divide(tuning, pieces);
    }

    /**
     * Reads some of the scan's columns. Which task reads which rows does not depend on the columns.
     */
    public RDD<BatchSource> sources(
            List<Attribute> columns, Map<Integer, Dictionary> dictionaries, Tuning tuning, Coverage coverage) {
        TaskReader reader = reader(columns, dictionaries, tuning);
        Map<InputFile, long[]> rowGroups = new HashMap<>();
        readableFiles.forEach(file -> rowGroups.put(file.file(), file.rowGroupRows()));
        List<List<RowRange>> ranges = splits(tuning).inFiles(tuning).stream()
                .map(split -> coverage == Coverage.SAMPLE ? RowGroupSampler.of(split, rowGroups::get) : split)
                .toList();
        return PreferredHosts.rdd(
                        context.sc(),
                        ranges,
                        split -> new JavaSerialized<>(
                                split.stream().map(listing::fileRange).toList()),
                        listing::hosts)
                .toJavaRDD()
                .map(ofTask -> reader.source(ofTask.deserialize()))
                .rdd();
    }

    /** Chooses dictionaries for the columns of text that we read ourselves, by index. The key's columns get none. */
    public Map<Integer, Dictionary> dictionaries(List<Attribute> columns, Key key, Tuning tuning) {
        // A stored column is read once, under whatever names the side has it.
        List<ScanColumn> ofKey = key.parts().stream()
                .filter(part -> part.column() < columns.size())
                .flatMap(part -> flatColumn(columns.get(part.column())).stream())
                .toList();
        List<ScanColumn> candidates = columns.stream()
                .flatMap(column -> flatColumn(column).stream())
                .filter(column -> !ofKey.contains(column))
                .filter(column -> column.isText() || column.isRepeated())
                .distinct()
                .limit(MAX_DICTIONARIES)
                .toList();
        long rows = rows();
        if (candidates.isEmpty() || rows < (long) MIN_BATCHES_FOR_DICTIONARIES * tuning.batchRows()) {
            return Map.of();
        }
        List<List<List<DictionarySampler.Page>>> byFile = inParallel(
                DictionarySampler.evenlySpaced(readableFiles, DictionarySampler.MAX_FILES),
                file -> DictionarySampler.pages(
                        file.file(), candidates, hadoop.value().value()));
        List<List<DictionarySampler.Page>> byColumn = IntStream.range(0, candidates.size())
                .mapToObj(candidate -> byFile.stream()
                        .flatMap(pages -> pages.get(candidate).stream())
                        .toList())
                .toList();
        long maxBytes = DictionarySampler.maxBytesOfEach(byColumn, DICTIONARY_BYTES);
        List<Optional<Dictionary>> chosen = inParallel(byColumn, pages -> DictionarySampler.choose(pages, maxBytes));
        Map<Integer, Dictionary> dictionaries = new HashMap<>();
        IntStream.range(0, columns.size())
                .forEach(index -> flatColumn(columns.get(index))
                        .filter(candidates::contains)
                        .flatMap(column -> chosen.get(candidates.indexOf(column)))
                        .ifPresent(dictionary -> dictionaries.put(index, dictionary)));
        return dictionaries;
    }

    /** See {@link WidthSampler}. It leaves out the columns that Spark's reader reads. */
    public Optional<StoredWidth> sampleWidth() {
        List<ScanColumn> columns = ownColumns.values().stream()
                .sorted(Comparator.comparing(ScanColumn::toString))
                .toList();
        return WidthSampler.of(listing.files(), rows(), columns, hadoop.value().value());
    }

    /** What each task reads. The rows are exact, and the bytes are estimated. */
    public List<Volume> sizesByTask(Tuning tuning) {
        return splits(tuning).sizes(tuning);
    }

    /** A digest of what each task reads. */
    public List<Long> splitIds(Tuning tuning) {
        return splits(tuning).ids(tuning);
    }

    /** How many rows it reads. */
    public long rows() {
        return splits.rows();
    }

    /**
     * The columns that stand for one of the scan's nested columns, and can be read in its place. None if only Spark's
     * reader can read it.
     */
    public List<Attribute> leavesOf(Attribute column) {
        return leaves.getOrDefault(column.exprId(), List.of());
    }

    /** A nested column in Spark's form is always Spark's to read. */
    boolean readsItself(String column) {
        return ownColumns.values().stream()
                .anyMatch(own -> own.path() == null && own.name().equals(column));
    }

    private void addOwn(Attribute column, List<ScanColumn> stored) {
        if (stored.get(0).path() == null) {
            ownColumns.put(column.exprId(), stored.get(0));
            return;
        }
        List<Attribute> parts = LeafColumns.newColumns(column);
        IntStream.range(0, parts.size())
                .forEach(part -> ownColumns.put(parts.get(part).exprId(), stored.get(part)));
        leaves.put(column.exprId(), parts);
    }

    /** A caller that runs no stages has not called {@link #measure}. It gets as much as the driver can find. */
    private synchronized ScanSplits splits(Tuning tuning) {
        if (!measured && !leftToWorkers) {
            PageMeasurement pages = new PageMeasurement(checked, fields, tuning, hadoop);
            refine(pages.fitsDriver() ? pages.onDriver() : List.of());
        }
        return splits;
    }

    /** The stored column behind one of the scan's, if we read it ourselves. */
    private Optional<ScanColumn> flatColumn(Attribute column) {
        return Optional.ofNullable(ownColumns.get(column.exprId()));
    }

    private TaskReader reader(List<Attribute> columns, Map<Integer, Dictionary> dictionaries, Tuning tuning) {
        List<Attribute> output = Expressions.list(scan.output());
        List<StructField> stored = List.of(ScanEligibility.storedSchema(scan).fields());
        Map<ScanColumn, ScanColumn> withDictionary = new LinkedHashMap<>();
        IntStream.range(0, columns.size())
                .forEach(index -> flatColumn(columns.get(index))
                        .ifPresent(column -> withDictionary.putIfAbsent(column, column.with(dictionaries.get(index)))));
        List<ScanColumn> flat = List.copyOf(withDictionary.keySet());
        List<Integer> afterFlat = columns.stream()
                .filter(column -> flatColumn(column).isEmpty())
                .map(column -> SideLayout.indexOf(column, output))
                .filter(index -> index < stored.size())
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        List<StructField> others = afterFlat.stream().map(stored::get).toList();
        IntStream.range(stored.size(), output.size()).forEach(afterFlat::add);
        List<Integer> wanted = columns.stream()
                .map(column -> flatColumn(column)
                        .map(flat::indexOf)
                        .orElseGet(() -> flat.size() + afterFlat.indexOf(SideLayout.indexOf(column, output))))
                .toList();
        return new TaskReader(
                List.copyOf(withDictionary.values()),
                others.isEmpty() ? null : FallbackReader.of(scan, others),
                stored.size() < scan.requiredSchema().size(),
                scan.relation().partitionSchema(),
                wanted,
                tuning.batchRows(),
                Math.min(MAX_PREFETCH_BYTES, tuning.taskMemoryBytes() / 4),
                RowGroupFilter.usesStatistics(
                        scan.relation().sparkSession().sessionState().conf(),
                        hadoop.value().value()),
                hadoop);
    }

    /**
     * Maps the files on driver threads. A Spark job would run without our placement, and so also on
     * excluded workers.
     */
    static <F, T> List<T> inParallel(List<F> files, Function<F, T> function) {
        ExecutorService threads = Executors.newFixedThreadPool(FOOTER_THREADS, DaemonThreads.named("evenjoin-footers"));
        try {
            List<Future<T>> futures = files.stream()
                    .map(file -> threads.submit(() -> function.apply(file)))
                    .toList();
            List<T> results = new ArrayList<>();
            for (Future<T> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            throw JobFailures.interrupted(e);
        } finally {
            threads.shutdownNow();
        }
    }
}
