package io.evenjoin.storage.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AtomicCopyTest {
    @TempDir
    private Path folder;

    private Path source;
    private Path targets;

    @BeforeEach
    void layOut() throws IOException {
        source = folder.resolve("source");
        Files.writeString(Files.createDirectories(source.resolve("day=1")).resolve("0.parquet"), "rows");
        targets = Files.createDirectory(folder.resolve("targets"));
    }

    @Test
    void refusesAFolderWithADanglingLink() throws IOException {
        Files.createSymbolicLink(source.resolve("day=1/1.parquet"), folder.resolve("unmounted"));

        assertThatThrownBy(this::copy).isInstanceOf(EvenJoinException.class).hasMessageContaining("1.parquet");
        assertThat(targets).isEmptyDirectory();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesAFolderWithANamedPipe() throws Exception {
        assertThat(new ProcessBuilder("mkfifo", source + "/pipe").start().waitFor())
                .isZero();

        assertThatThrownBy(this::copy).isInstanceOf(EvenJoinException.class).hasMessageContaining("pipe");
    }

    @Test
    void refusesASourceThatIsReplacedMeanwhile() {
        Configuration hadoop = new Configuration();
        hadoop.set("fs.file.impl", ReplacedWhenOpened.class.getName());
        hadoop.setBoolean("fs.file.impl.disable.cache", true);

        assertThatThrownBy(() -> new AtomicCopy(hadoop, "file:" + source, "file:" + targets + "/copy").run())
                .hasMessageContaining("0.parquet changed");
        assertThat(targets).isEmptyDirectory();
    }

    public static final class ReplacedWhenOpened extends RawLocalFileSystem {
        @Override
        public FSDataInputStream open(org.apache.hadoop.fs.Path name, int bufferBytes) throws IOException {
            Path file = pathToFile(name).toPath();
            Files.move(Files.writeString(file.resolveSibling("next"), "ROWS"), file, StandardCopyOption.ATOMIC_MOVE);
            return super.open(name, bufferBytes);
        }
    }

    @Test
    void forcesEveryFileAndFolderToDisk() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            copy();
            recording.dump(events);
        }

        List<String> forced = RecordingFile.readAllEvents(events).stream()
                .map(event -> event.getString("path").replaceFirst("_copying-[^/]+(/_)*", "STAGED"))
                .toList();
        assertThat(forced)
                .containsSubsequence(
                        targets + "/STAGED/day=1/0.parquet",
                        targets + "/STAGED/day=1",
                        targets + "/STAGED",
                        targets.toString());
    }

    @Test
    void removesWhatAKilledCopyLeftButNotWhatALiveOneHas() throws IOException {
        String dead = "_copying-00000000-0000-0000-0000-000000000000";
        String live = "_copying-11111111-1111-1111-1111-111111111111";
        Files.createDirectories(targets.resolve(dead + "/day=1"));
        Files.createFile(targets.resolve(dead + ".lease"));
        Files.createDirectories(targets.resolve(live + "/day=1"));

        try (var lease = Store.at(targets.toUri(), Configuration::new).lease(live + ".lease")) {
            copy();
        }

        assertThat(targets.toFile().list()).containsExactlyInAnyOrder("copy", live, live + ".lease");
        assertThat(targets.resolve("copy/day=1/0.parquet")).hasContent("rows");
    }

    /** A glob matches hidden names too, and Spark reads all below a match that is not hidden. */
    @Test
    void noGlobThatCouldMatchTheCopyReachesItsUnfinishedFiles() throws IOException {
        Path events = folder.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            copy();
            recording.dump(events);
        }

        Path staged = RecordingFile.readAllEvents(events).stream()
                .map(event -> targets.relativize(Path.of(event.getString("path"))))
                .filter(file -> file.endsWith("0.parquet"))
                .findFirst()
                .orElseThrow();
        for (int depth = 0; depth <= Path.of("copy/day=1/0.parquet").getNameCount(); depth++) {
            assertThat(staged.getName(depth).toString()).startsWith("_");
        }
    }

    private void copy() throws IOException {
        new AtomicCopy(new Configuration(), "file:" + source, "file:" + targets + "/copy").run();
    }
}
