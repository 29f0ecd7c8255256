package io.evenjoin.cli.stored;

import static io.evenjoin.cli.stored.StoredFiles.ROOT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.cli.Run;
import io.evenjoin.core.report.Units;
import io.evenjoin.storage.commit.IfExists;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.commit.ObjectStoreOutput;
import io.evenjoin.storage.commit.Output;
import io.evenjoin.storage.commit.PendingCommit;
import io.evenjoin.storage.commit.WorkId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.AutoClose;

/** The results of earlier releases' {@code join}, whole or interrupted. */
class StoredResultsTest {
    private static final String MASTER = "--master=local[2]";

    @AutoClose
    private final StoredFiles stored = Uncheck.get(StoredFiles::new);

    @EachRelease
    void aManifestKeepsEveryValue(String release) throws Exception {
        stored.unpack(release);
        for (String result : List.of("joined", "packed")) {
            byte[] json = Files.readAllBytes(ROOT.resolve(result).resolve(Manifest.FILE_NAME));

            byte[] again = Manifest.fromJson(json).toJson();

            assertKept(new ObjectMapper().readTree(json), new ObjectMapper().readTree(again), result);
        }
    }

    @EachRelease
    void resultsAreVerifiedAndReported(String release) throws Exception {
        stored.unpack(release);
        // A process keeps its connection to a catalog, so each release's needs a path of its own.
        Path database = Files.move(ROOT.resolve("catalog.db"), ROOT.resolve(release + ".db"));
        Path catalog = Files.writeString(
                ROOT.resolve(release + ".properties"),
                "uri=jdbc:sqlite:%s\nwarehouse=%s/iceberg".formatted(database, ROOT));

        assertVerifiedAndReported(100, List.of(ROOT.resolve("joined")));
        assertVerifiedAndReported(9_000_010, List.of(ROOT.resolve("packed")));
        assertVerifiedAndReported(100, List.of("iceberg:db.joined", "--catalog", catalog));
    }

    /** Each side has the values 0 to 2999 under one key, and ten more under keys of their own. */
    @EachRelease
    void aPackedResultIsRead(String release) throws Exception {
        stored.unpack(release);

        Run run = Run.of(
                "sql",
                MASTER,
                "--result=j=" + ROOT.resolve("packed"),
                "SELECT count(*), sum(v), count_if(v = w) FROM j");

        assertThat(run.out()).as(run.err()).contains("9000010,13495530045,3010");
    }

    @EachRelease
    void aResultThatAnOverwriteHasSetAsideIsPutBack(String release) throws Exception {
        stored.unpack(release);
        assertThat(ROOT.resolve("swapped/out")).doesNotExist();

        join(ROOT.resolve("swapped/other"), List.of()).succeeded();

        assertThat(stored.totals("swapped/out")).isEqualTo("100 4950");
        assertThat(stored.records("swapped")).isEmpty();
    }

    /** Unpacking has given the inputs other versions, so the command is another job, which needs --overwrite. */
    @EachRelease
    void anInterruptedResultOnAnObjectStoreIsRefusedAndThenReplaced(String release) throws Exception {
        stored.unpack(release);
        List<String> bucket =
                StoredFiles.bucketSettings().stream().map("--conf="::concat).toList();
        Path folder = ROOT.resolve("bucket/joined");
        File marker = folder.toFile().listFiles((parent, name) -> name.startsWith("_pending-"))[0];
        JobDescription interrupted =
                Manifest.fromJson(Files.readAllBytes(marker.toPath())).job();
        Output output = new ObjectStoreOutput(new Configuration(), new org.apache.hadoop.fs.Path(folder.toUri()));

        assertThat(output.preview(interrupted, IfExists.KEEP))
                .as("the same job may write it again")
                .isEmpty();
        join("gs://bucket/joined", bucket).failed(2, "OUTPUT_EXISTS", "is not a join's whole result");
        join("gs://bucket/joined", bucket, "--overwrite").succeeded();

        assertThat(stored.totals("bucket/joined")).isEqualTo("100 4950");
        assertThat(ROOT.resolve("bucket/joined/_SUCCESS")).exists();
    }

    @EachReleaseSince03
    void aRunThatHasCommittedIsNotRepeated(String release) throws Exception {
        stored.unpack(release);
        Path out = ROOT.resolve("run_joined");

        JsonNode retry = join(out, List.of(), "--run-id=night").succeeded();

        assertThat(retry.path("already_committed").asBoolean()).isTrue();
        join(out, List.of(), "--run-id=next").failed(2, "OUTPUT_EXISTS", "run_joined");
        join(out, List.of(), "--run-id=night", "--how=left", "--overwrite")
                .failed(2, "AMBIGUOUS_RERUN", "a run id of its own");
    }

    /** A command cannot resume here, since unpacking has given the inputs other versions. So this asks for the work by its own id. */
    @EachReleaseSince03
    void finishedRangesOfAnEarlierRevisionAreNotReused(String release) throws Exception {
        stored.unpack(release);
        WorkId work = renewProgress();
        JobDescription job = Manifest.fromJson(Files.readAllBytes(ROOT.resolve("joined/" + Manifest.FILE_NAME)))
                .job();
        Output output = Output.folder(new Configuration(), ROOT + "/unfinished/out");

        try (PendingCommit commit = (PendingCommit) output.begin(job, IfExists.KEEP)) {
            assertThat(commit.resume(work).orElseThrow().earlier()).isEmpty();
        }
        assertThat(stored.records("unfinished")).isEmpty();
    }

    @EachReleaseSince03
    void finishedRangesOfOtherInputsAreDiscarded(String release) throws Exception {
        stored.unpack(release);
        renewProgress();

        JsonNode summary = join(ROOT.resolve("unfinished/out"), List.of("--conf=spark.evenjoin.resume=always"))
                .succeeded();

        assertThat(summary.path("resumed_rows").asLong()).isZero();
        assertThat(stored.totals("unfinished/out")).isEqualTo("100 4950");
        assertThat(stored.records("unfinished")).isEmpty();
    }

    /** Gives the entries today's date, since work is kept only for days. Each is named NUMBER-SECOND-STATEMENT-ROWS-CHECKSUM. */
    private static WorkId renewProgress() throws IOException {
        WorkId work = null;
        try (Stream<Path> all = Files.walk(ROOT.resolve("unfinished"))) {
            for (Path entry :
                    all.filter(path -> path.getParent().endsWith("progress")).toList()) {
                String[] parts = entry.getFileName().toString().split("-", -1);
                parts[1] = Long.toString(Instant.now().getEpochSecond());
                Files.move(entry, entry.resolveSibling(String.join("-", parts)));
                work = new WorkId(parts[2], parts[3]);
            }
        }
        return requireNonNull(work);
    }

    private static Run join(Object out, List<String> settings, String... options) {
        return Run.of(
                "join",
                ROOT.resolve("left"),
                ROOT.resolve("right"),
                "--on=k",
                "--out",
                out,
                MASTER,
                settings,
                List.of(options));
    }

    private static void assertVerifiedAndReported(long rows, List<Object> result) {
        Path page = ROOT.resolve("report.html");
        JsonNode verdict = Run.of("verify", result).succeeded();
        Run.of("report", result, "--out", page).succeeded();

        assertThat(verdict.path("status").asText()).isEqualTo("verified");
        assertThat(verdict.path("rows").asLong()).isEqualTo(rows);
        assertThat(page).content().contains(Units.count(rows));
    }

    private static void assertKept(JsonNode written, JsonNode again, String path) {
        if (written.isObject()) {
            written.properties()
                    .forEach(field ->
                            assertKept(field.getValue(), again.path(field.getKey()), path + "/" + field.getKey()));
        } else if (written.isArray()) {
            assertThat(again.size()).as(path).isEqualTo(written.size());
            for (int i = 0; i < written.size(); i++) {
                assertKept(written.get(i), again.get(i), path + "/" + i);
            }
        } else {
            assertThat(again.toString()).as(path).isEqualTo(written.toString());
        }
    }
}
