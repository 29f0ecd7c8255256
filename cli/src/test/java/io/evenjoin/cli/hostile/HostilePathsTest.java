package io.evenjoin.cli.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Symbolic links and names that could lose rows or destroy other files. */
class HostilePathsTest {
    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT 1 k", "SELECT 1 k");
    }

    @Test
    void overwriteSparesAFileThatOnlyLooksLikeAMarker() throws Exception {
        Path notes = Files.writeString(Files.createDirectory(work.out()).resolve("_notes.txt"), "irreplaceable");
        work.join("--on=k", "--overwrite").failed(2, "OUTPUT_EXISTS", "_notes.txt");
        assertThat(notes).exists();
    }

    @Test
    void overwriteSparesAnInputBehindALink() throws Exception {
        work.write("out/1.parquet", "SELECT 2 k");
        Files.createSymbolicLink(work.path("left/2.parquet"), work.path("out/1.parquet"));
        work.join("--on=k", "--overwrite").failed(2, "BAD_OPTION", "overlaps");
    }

    @Test
    void overwriteSparesTheFolderThatAParentStepOnlySeemsToName() throws Exception {
        work.write("out/1.parquet", "SELECT 2 k");
        Files.createSymbolicLink(work.path("link"), Files.createDirectories(work.path("far/away")));
        Run.of(
                        "join",
                        work.path("left"),
                        work.path("right"),
                        "--on=k",
                        "--overwrite",
                        "--out",
                        work.path("link/../out"))
                .failed(2, "BAD_OPTION", "link/..");
        assertThat(work.path("out/1.parquet")).exists();
    }

    @Test
    void aDanglingLinkIsNotSkipped() throws Exception {
        Files.createSymbolicLink(work.path("left/2.parquet"), work.path("unmounted/2.parquet"));
        work.join("--on=k").failed(2, "MISSING_INPUT", "left/2.parquet");
    }

    @Test
    void aLoopOfLinksDoesNotRepeatRows() throws Exception {
        Files.createSymbolicLink(work.path("left/again"), work.path("left"));
        work.join("--on=k").failed(2, "MISSING_INPUT", "left/again");
    }

    @Test
    void aForgedStagingFolderLeadsNowhereElse() throws Exception {
        work.write("theirs/aside/previous/1.parquet", "SELECT 2 k").write("theirs/result/1.parquet", "SELECT 2 k");
        Files.createSymbolicLink(work.path(".x.evenjoin-0123456789abcdef.staging"), work.path("theirs"));
        work.join("--on=k").succeeded();
        assertThat(work.path("theirs/aside/previous/1.parquet")).exists();
    }

    @Test
    void aManifestCannotMakeVerifyWriteFiles() throws Exception {
        work.join("--on=k", "--where=7 = 7").succeeded();
        Path manifest = work.path("out/_manifest.json");
        String attack = "true; COPY (SELECT 1) TO '" + work.path("planted") + "'; SELECT 1";
        for (String condition : new String[] {attack, "true)" + attack.substring(4) + " FROM (SELECT 1"}) {
            String intact = Files.readString(manifest);
            Files.writeString(manifest, intact.replace("7 = 7", condition));
            Run verify = work.verify();
            assertThat(work.path("planted")).doesNotExist();
            verify.failed(2, "BAD_CONDITION", "semicolon");
            Files.writeString(manifest, intact);
        }
    }
}
