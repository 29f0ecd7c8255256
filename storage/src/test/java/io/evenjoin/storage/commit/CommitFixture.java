package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.core.report.PackedRowCounts;
import io.evenjoin.core.report.RowCounts;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;

/**
 * A folder in which small jobs commit to "out". A job is identified by a word, which each of its two files holds. The
 * fixture reads through Hadoop's own file systems, and shares no code with the commit.
 */
record CommitFixture(Configuration hadoop, Path root) {
    static final String NOTHING = "nothing";

    static JobDescription job(String word) {
        InputDescription input = new InputDescription("table", 1, 1, "digest");
        return new JobDescription(input, input, Map.of("how", word));
    }

    static JoinReport report(long rows) {
        List<WorkerLoad> workers = List.of(new WorkerLoad("0", "host", true, 2, rows, 16, 32));
        return new JoinReport(
                RowCounts.ofJoin(1, 1, 0, 0, rows, 0, PackedRowCounts.NONE),
                workers,
                List.of(),
                List.of(),
                1,
                0,
                0,
                1,
                1);
    }

    Path out() {
        return new Path(root, "out");
    }

    FolderOutput output() {
        return FolderOutput.of(hadoop, out().toString());
    }

    FolderCommit begin(String word, IfExists ifExists) {
        return (FolderCommit) output().begin(job(word), ifExists);
    }

    Committed run(String word, IfExists ifExists) {
        return run(output(), word, ifExists);
    }

    Committed run(FolderOutput output, String word, IfExists ifExists) {
        BeginResult begun = output.begin(job(word), ifExists);
        if (begun instanceof Committed earlier) {
            return earlier;
        }
        try (FolderCommit commit = (FolderCommit) begun) {
            return finish(commit, word);
        }
    }

    Committed finish(FolderCommit commit, String word) {
        write(commit, "loser", "a losing attempt");
        return commit.publish(List.of(write(commit, "a", word), write(commit, "b", word)), report(2), step -> {});
    }

    DataFile write(FolderCommit commit, String attempt, String word) {
        try {
            NewFile file = commit.staging().filesOf(FileKind.PLAIN, attempt).create();
            try (OutputStream stream = file.stream()) {
                stream.write(word.getBytes(UTF_8));
            }
            return new DataFile(file.name(), 1, word.length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The word of the one whole result that a reader sees, or {@link #NOTHING}. Fails on anything in between. */
    String read() throws IOException {
        if (!files().exists(out())) {
            return NOTHING;
        }
        List<String> names = namesIn(out());
        assertThat(names).hasSize(4).startsWith("_SUCCESS", Manifest.FILE_NAME);
        String word = text("out/" + names.get(2));
        assertThat(text("out/" + names.get(3))).isEqualTo(word);
        assertThat(text("out/" + Manifest.FILE_NAME)).contains('"' + word + '"', names.get(2), names.get(3));
        return word;
    }

    List<String> names() throws IOException {
        return namesIn(root);
    }

    String text(String file) throws IOException {
        try (InputStream in = files().open(new Path(root, file))) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }

    void put(String file, String text) throws IOException {
        try (OutputStream stream = files().create(new Path(root, file))) {
            stream.write(text.getBytes(UTF_8));
        }
    }

    FileSystem files() throws IOException {
        FileSystem files = root.getFileSystem(hadoop);
        return files instanceof LocalFileSystem local ? local.getRaw() : files;
    }

    private List<String> namesIn(Path folder) throws IOException {
        try {
            return Arrays.stream(files().listStatus(folder))
                    .map(FileStatus::getPath)
                    .map(Path::getName)
                    .sorted()
                    .toList();
        } catch (FileNotFoundException e) {
            return List.of();
        }
    }
}
