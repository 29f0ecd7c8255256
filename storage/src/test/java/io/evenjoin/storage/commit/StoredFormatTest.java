package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.report.Activity;
import io.evenjoin.core.report.CoreTime;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.report.LastMachines;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.ProcessorTime;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.report.StageSpan;
import io.evenjoin.core.report.StageTimes;
import io.evenjoin.core.report.Traffic;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exact JSON that a commit writes. A change may add a field to these texts, and must not rename or remove one. */
class StoredFormatTest {
    /** All values differ, so that two fields cannot be swapped unnoticed. */
    static final String MANIFEST = """
            {"jobId": "job", "committedAt": "2027-01-02T03:04:05Z",
             "left": {"path": "file:/l", "files": 1, "bytes": 2, "digest": "ld"},
             "right": {"path": "file:/r", "files": 3, "bytes": 4, "digest": "rd"},
             "options": {"on": "k"},
             "rows": 47,
             "files": [{"name": "part-1.parquet", "rows": 47, "bytes": 5, "inFolder": false}],
             "report": {
               "counts": {"left": 6, "right": 11, "hotInBoth": 7, "hotInOne": 8, "cold": 9, "padding": 10,
                          "packed": {"stored": 0, "pairs": 0}, "projected": 13},
               "workers": [{"id": "w", "host": "h", "upThroughout": true,
                            "rowsIn": 14, "rowsOut": 15, "bytesIn": 16, "bytesOut": 17,
                            "availableMillis": 40, "replacements": ["x@i"]}],
               "hotKeys": [{"value": "v", "hash": 18, "leftRows": 19, "rightRows": 20, "path": "HOT_IN_ONE",
                            "broadcast": true, "leftChunks": 21, "rightChunks": 22, "round": 23}],
               "stages": [{"name": "s", "startMillis": 24, "endMillis": 25, "tasks": 26, "retries": 27,
                           "coreTime": {"computing": 28, "fetching": 29, "writing": 30, "idle": 31}},
                          {"name": "t", "startMillis": 41, "endMillis": 42, "tasks": 43, "retries": 44,
                           "coreTime": {"computing": 0, "fetching": 0, "writing": 0, "idle": 0},
                           "times": {"startedAtMillis": 45, "machines": 46, "halfMillis": 48, "ninetyMillis": 49,
                                     "coreMillis": {"name_node": 50},
                                     "processors": {"executor": 51, "others": 60, "stolen": 61, "idle": 62},
                                     "bytes": {"read": 52, "shuffled": 53, "fetched": 54, "written": 55},
                                     "whyLast": {"hosts": ["j"], "count": 56, "lateMillis": 57, "activity": "shuffle",
                                                 "bytesRatio": 58.0, "timeRatio": 59.0, "afterFailures": true}}}],
               "rounds": 32, "spilledBytes": 33, "shuffledBytes": 34, "sentRatio": 35.5, "seed": 36,
               "largestScan": {"rows": 37.0, "bytes": 38.0}},
             "revision": 39}
            """;

    @Test
    void aManifest() throws IOException {
        StageTimes times = new StageTimes(
                Instant.ofEpochMilli(45),
                46,
                48,
                49,
                Map.of(Activity.NAME_NODE, 50L),
                new ProcessorTime(51, 60, 61, 62),
                new Traffic(52, 53, 54, 55),
                Optional.of(new LastMachines(List.of("j"), 56, 57, Activity.SHUFFLE, 58, 59, true)));
        Manifest manifest = new Manifest(
                "job",
                "2027-01-02T03:04:05Z",
                new InputDescription("file:/l", 1, 2, "ld"),
                new InputDescription("file:/r", 3, 4, "rd"),
                Map.of("on", "k"),
                BigInteger.valueOf(47),
                List.of(new DataFile("part-1.parquet", 47, 5)),
                new JoinReport(
                        new RowCounts(6, 11, 7, 8, 9, 10, PackedRowCounts.NONE, 13),
                        List.of(new WorkerLoad("w", "h", true, 14, 15, 16, 17, 40, List.of("x@i"))),
                        List.of(new HotKey("v", 18, 19, 20, KeyPath.HOT_IN_ONE, true, 21, 22, 23)),
                        List.of(
                                new StageSpan("s", 24, 25, 26, 27, new CoreTime(28, 29, 30, 31), Optional.empty()),
                                new StageSpan("t", 41, 42, 43, 44, CoreTime.NONE, Optional.of(times))),
                        32,
                        33,
                        34,
                        35.5,
                        36,
                        new Volume(37, 38)),
                39);

        assertThat(new String(manifest.toJson(), UTF_8)).isEqualToIgnoringWhitespace(MANIFEST);
        assertThat(Manifest.ifValid(MANIFEST.getBytes(UTF_8))).contains(manifest);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/jobId",
                "/left/digest",
                "/options",
                "/options/on",
                "/rows",
                "/files",
                "/files/0/name",
                "/report/counts",
                "/report/counts/packed/pairs",
                "/report/workers",
                "/report/hotKeys/0/path"
            })
    void aManifestWithoutARequiredValueIsDamaged(String field) throws IOException {
        JsonNode manifest = new ObjectMapper().readTree(MANIFEST);
        JsonPointer pointer = JsonPointer.compile(field);
        ((ObjectNode) manifest.at(pointer.head())).putNull(pointer.last().getMatchingProperty());

        assertThat(Manifest.ifValid(manifest.toString().getBytes(UTF_8))).isEmpty();
    }

    @Test
    void anEntryOfARun() throws IOException {
        WriteKind kind = new WriteKind("day=1", WriteKind.Mode.REPLACE, "t");
        RunEntry entry = new RunEntry("job", "n", Optional.of(kind), List.of("day=1/f"), List.of("day=1"), true);
        String json = """
                {"revision": %d, "id": "n", "partition": "day=1", "mode": "REPLACE", "tables": "t",
                 "files": ["day=1/f"], "replaced": ["day=1"]}
                """.formatted(Manifest.REVISION);

        assertThat(new String(StoredRunEntry.toJson(entry), UTF_8)).isEqualToIgnoringWhitespace(json);
        assertThat(StoredRunEntry.parse(json.getBytes(UTF_8)).orElseThrow().live("job", true))
                .isEqualTo(entry);
    }

    @Test
    void theMovesOfACommit() throws IOException {
        Moves moves = new Moves("t", "d", List.of("day=1"), "c", "db.t");

        assertThat(new String(moves.toJson(), UTF_8)).isEqualToIgnoringWhitespace("""
                {"statement": "t", "shape": "", "form": "", "inputs": "", "identity": "d", "replaced": ["day=1"],
                 "replacedContent": "c", "table": "db.t"}
                """);
    }
}
