package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.console.Console;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.storage.commit.FolderOutput;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The name node accepts connections and never answers, from after the batch has checked its lines. */
class SilentNameNodeTest {
    @Test
    void onlyOneLineWaitsForIt(@TempDir Path folder) throws Exception {
        SparkSettings settings = SparkSettings.defaultsFor("local[1]").with(Map.of(Setting.TIMEOUT_SECONDS.key(), "1"));
        try (Session session = new Session(settings);
                ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String hdfs = "hdfs://localhost:" + silent.getLocalPort();
            List<BatchJob> jobs = Stream.of(hdfs + "/a", hdfs + "/b", "file:" + folder)
                    .map(out -> new BatchJob(1, new Probe(out, session), false))
                    .toList();
            PrintWriter nowhere = new PrintWriter(Writer.nullWriter());

            new BatchRunner(session, jobs, new Console(nowhere, nowhere), Clock.systemUTC(), Optional.empty())
                    .run(1, () -> {});

            assertThat(jobs)
                    .map(job -> job.error().map(error -> error.code().name()).orElse("done"))
                    .containsExactly("TOO_FEW_MACHINES", "TOO_FEW_MACHINES", "done");
            assertThat(jobs).map(job -> job.attempt().isPresent()).containsExactly(true, false, true);
        }
    }

    /** A line that only looks for its folder, if that is on HDFS. */
    private record Probe(String out, Session session) implements Work {
        @Override
        public Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) {
            if (footprint().usesHdfs()) {
                FolderOutput folder = FolderOutput.of(session.hadoop(), out);
                session.monitor()
                        .runWriting(
                                folder,
                                progress,
                                latch -> Optional.of(folder)
                                        .filter(FolderOutput::isReachable)
                                        .orElseThrow());
            }
            return new Outcome(Optional.empty(), false);
        }

        @Override
        public Footprint footprint() {
            return new Footprint(List.of(), out);
        }

        @Override
        public LineRecord record() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean changesOnlyCatalog() {
            return false;
        }

        @Override
        public boolean wasCommitted() {
            return false;
        }

        @Override
        public Optional<JoinWork> join() {
            return Optional.empty();
        }

        @Override
        public String whyNoJoin() {
            return "";
        }

        @Override
        public void plan() {}

        @Override
        public void begin() {}
    }
}
