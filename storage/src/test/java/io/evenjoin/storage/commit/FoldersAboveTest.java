package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.table.AtomicCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No write makes a folder anew that a dead overwrite has set aside above it. */
class FoldersAboveTest {
    private static final Configuration HADOOP = new Configuration();
    private static final InputDescription NOTHING = new InputDescription("", 0, 0, "");
    private static final JobDescription JOB = new JobDescription(NOTHING, NOTHING, Map.of());

    @TempDir
    private Path folder;

    static Stream<Arguments> writes() {
        return Stream.of("whole", "in place", "copy")
                .flatMap(entrance -> Stream.of(
                        Arguments.of(entrance, false, "year=2"),
                        Arguments.of(entrance, false, "more/of/it"),
                        Arguments.of(entrance, true, "year=1/day=9")));
    }

    @ParameterizedTest
    @MethodSource("writes")
    void aWritePutsItBackFirst(String entrance, boolean onePartition, String below) throws IOException {
        Path old = Files.writeString(
                Files.createDirectories(folder.resolve("t/year=1/day=1")).resolve("part-0.parquet"), "old");
        setAside(onePartition);
        String out = folder.resolve("t").resolve(below).toString();

        switch (entrance) {
            case "whole" -> begin(FolderOutput.of(HADOOP, out));
            case "in place" -> begin(InPlaceOutput.withoutStatement(HADOOP, out));
            default ->
                new AtomicCopy(
                                HADOOP,
                                Files.writeString(folder.resolve("new"), "new").toString(),
                                out)
                        .run();
        }

        assertThat(old).hasContent("old");
    }

    @Test
    void aCopyFindsAResultThatIsSetAside() throws IOException {
        Files.writeString(Files.createDirectory(folder.resolve("t")).resolve("part-0.parquet"), "old");
        String table = folder.resolve("t").toString();
        String backup = folder.resolve("backup").toString();

        setAside(false);
        new AtomicCopy(HADOOP, table, backup).run();
        assertThat(folder.resolve("backup/part-0.parquet")).hasContent("old");

        setAside(false);
        assertThatThrownBy(new AtomicCopy(HADOOP, backup, table)::run).hasMessageContaining("already exists");
    }

    private static void begin(Output output) {
        ((PendingCommit) output.begin(JOB, IfExists.KEEP)).close();
    }

    /** Leaves the files as a driver does that dies between two renames. */
    private void setAside(boolean onePartition) throws IOException {
        Path dead = folder.resolve((onePartition ? "t/._append" : ".t") + ".evenjoin-0123456789abcdef.staging");
        Files.createDirectories(dead.resolve("result/year=1"));
        Path aside = Files.createDirectory(dead.resolve("aside"));
        if (onePartition) {
            Files.writeString(dead.resolve("moves.json"), "{\"statement\": \"\", \"replaced\": [\"year=1\"]}");
            Files.move(folder.resolve("t/year=1"), aside.resolve("0"));
        } else {
            Files.move(folder.resolve("t"), aside.resolve("previous"));
        }
    }
}
