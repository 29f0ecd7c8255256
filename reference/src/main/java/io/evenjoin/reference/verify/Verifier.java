package io.evenjoin.reference.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.reference.convert.ParquetCopy;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.definition.OutputColumn;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;

/**
 * Compares a result, as a reader would find it in its folder, with DuckDB's join of the inputs that its manifest names.
 * Every value of every row of both goes into a {@link Fingerprint}. Neither Spark SQL nor the engine takes part.
 */
public final class Verifier {
    private final DuckDb duckDb;
    private final Configuration hadoop;
    private final Manifest manifest;
    private final JoinDefinition definition;
    private final Optional<String> indicator;
    private final Optional<DistributedDuckDb> workers;
    private final Optional<FingerprintCache> cache;
    private final JoinProgress progress;
    private final List<String> changedInputs = new ArrayList<>();

    /** @param workers if present, they read the tables, and this machine reads only one file of each schema */
    public Verifier(
            DuckDb duckDb,
            Configuration hadoop,
            Manifest manifest,
            Optional<DistributedDuckDb> workers,
            Optional<FingerprintCache> cache,
            JoinProgress progress) {
        this.cache = cache;
        this.workers = workers;
        this.duckDb = duckDb;
        this.hadoop = hadoop;
        this.manifest = manifest;
        this.definition =
                JoinDefinition.of(manifest.left().path(), manifest.right().path(), manifest.options());
        this.indicator = Optional.ofNullable(manifest.options().get(JoinDefinition.INDICATOR));
        this.progress = progress;
    }

    public VerificationResult verify(TableFiles visible, Restatements restated, KeyRange range)
            throws IOException, SQLException {
        if (manifest.packed() && !range.isAll()) {
            throw ResultKeys.refusal("The result is packed");
        }
        Map<Side, ReferenceSide> sides =
                new EnumMap<>(Map.of(Side.LEFT, input(Side.LEFT), Side.RIGHT, input(Side.RIGHT)));
        List<OutputColumn> columns = OutputColumn.of(
                definition,
                sides.get(Side.LEFT).columns(),
                sides.get(Side.RIGHT).columns());
        TableFiles flat = manifest.packed() ? ProductScan.files(visible, FileKind.FLAT) : visible;
        ResultScan scan = ResultScan.open(duckDb, flat);
        requireColumns(columns, scan.columns());
        duckDb.execute(setUp());
        List<TableFiles> stored = new ArrayList<>(List.of(visible));
        Optional<ProductScan> products =
                manifest.packed() ? Optional.of(ProductScan.open(duckDb, visible)) : Optional.empty();
        products.ifPresent(found -> stored.addAll(
                List.of(flat, found.chunks().left(), found.chunks().right())));
        // Anyone may have written the manifest, whose expressions run from here on.
        duckDb.confine(DuckDbScan.namesOf(
                Stream.concat(stored.stream(), sides.values().stream().map(ReferenceSide::table))
                        .flatMap(table -> table.files().stream())));
        ReferenceQuery query = ReferenceQuery.of(duckDb, definition, restated, sides, columns);
        new NanosecondCheck(duckDb, sides, workers).require(query.translations());
        new FloatCheck(duckDb, sides).require(query.translations());
        Map<Side, RowHash> hashes = query.hashes();
        PairColumns pairs = new PairColumns(indicator, query.pairHash());
        ReferenceJoin reference = new ReferenceJoin(duckDb, definition, query, sides, pairs, range);
        if (!range.isAll()) {
            scan = scan.where(
                    range.contains(new ResultKeys(definition, sides, columns, scan.types()).as(reference.keyTypes())));
        }
        CompletableFuture<Fingerprint> expected = expected(reference);
        if (products.isEmpty()) {
            return VerificationResult.of(
                    manifest, stored.stream(), found(scan, hashes, pairs), expected.join(), changedInputs, range);
        }
        CompletableFuture<Fingerprint> packed = workers.isEmpty()
                ? completedFuture(products.get().fingerprint(hashes))
                : products.get().fingerprint(hashes, workers.get());
        return VerificationResult.of(
                manifest,
                stored.stream(),
                found(scan, hashes, pairs).plus(packed.join()),
                expected.join(),
                changedInputs,
                range);
    }

    private CompletableFuture<Fingerprint> expected(ReferenceJoin reference) throws IOException, SQLException {
        if (cache.isEmpty()) {
            return join(reference);
        }
        String cacheKey = setUp() + reference.cacheKey();
        Optional<Fingerprint> cached = cache.get().find(cacheKey);
        return cached.isPresent()
                ? completedFuture(cached.get())
                : join(reference).thenApply(fingerprint -> cache.get().put(cacheKey, fingerprint));
    }

    private CompletableFuture<Fingerprint> join(ReferenceJoin reference) throws IOException, SQLException {
        DoubleConsumer report = done -> progress.update("joining the inputs in DuckDB", inputShare() * done);
        report.accept(0);
        return workers.isEmpty()
                ? completedFuture(reference.fingerprint(report))
                : reference.fingerprint(
                        workers.get(), inputRows(), definition.hasExpressions() ? setUp() : timeZoneSetting());
    }

    private Fingerprint found(ResultScan scan, Map<Side, RowHash> hashes, PairColumns pairs)
            throws IOException, SQLException {
        DoubleConsumer report = done -> progress.update("reading the result", inputShare() + (1 - inputShare()) * done);
        report.accept(0);
        return workers.isEmpty()
                ? scan.fingerprint(hashes, pairs, report)
                : scan.fingerprint(hashes, pairs, workers.get(), manifest.files());
    }

    private long inputRows() {
        return manifest.report().counts().left() + manifest.report().counts().right();
    }

    private ReferenceSide input(Side side) throws IOException, SQLException {
        InputDescription recorded = side.of(manifest.left(), manifest.right());
        TableFiles table = TableFiles.list(hadoop, recorded.path());
        if (!InputDescription.of(recorded.path(), table.files(), table.versions())
                .equals(recorded)) {
            changedInputs.add("The files of " + recorded.path() + " have changed since the commit.");
        }
        ReadOptions options = ReadOptions.inManifest(manifest.options(), side);
        if (ParquetCopy.isNeededFor(options)) {
            if (workers.isPresent()) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "--on-workers reads only Parquet, which " + recorded.path() + " is not.",
                        "Leave it out.");
            }
            duckDb.execute(timeZoneSetting());
            table = new ParquetCopy(duckDb, hadoop, options).of(table);
        }
        Map<FileStatus, FileShape> readHere = FileShape.ofAll(table.files(), hadoop);
        Set<FileShape> seen = new HashSet<>();
        readHere.values().removeIf(shape -> workers.isPresent() && !seen.add(shape));
        return ReferenceSide.create(duckDb, side, DuckDbScan.of(table, readHere, duckDb.scratch()));
    }

    /**
     * The share of the time that joining the inputs takes. An input row, which is grouped and joined, costs about as
     * much as ten result rows.
     */
    private double inputShare() {
        double inputCost = 10.0 * inputRows();
        return inputCost / (inputCost + manifest.storedRows() + 1);
    }

    /**
     * The statements that a DuckDB must run before it evaluates an expression: the time zone, and Spark's functions.
     */
    private String setUp() throws IOException {
        try (InputStream functions = Verifier.class.getResourceAsStream("spark-functions.sql")) {
            return timeZoneSetting() + ";\n" + new String(functions.readAllBytes(), UTF_8);
        }
    }

    private String timeZoneSetting() {
        String zone = manifest.options().getOrDefault(JoinDefinition.TIME_ZONE, "UTC");
        // DuckDB knows no bare offset, and drops the minutes of one that follows UTC.
        return "SET TimeZone = " + DuckDb.literal(zone.replaceFirst("^(Z$|(UTC?)?(?=[-+]))", "GMT"));
    }

    private void requireColumns(List<OutputColumn> columns, List<String> found) {
        List<String> expected = Stream.concat(columns.stream().map(OutputColumn::name), indicator.stream())
                .toList();
        if (!expected.equals(found)) {
            throw new EvenJoinException(
                    ErrorCode.UNKNOWN_COLUMN,
                    "The result has the columns " + found + ", but a join of its inputs has " + expected + ".",
                    "Unless the inputs have changed since the commit, the result is wrong.");
        }
    }
}
