package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.storage.commit.FaultInjector.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCommitTest extends CommitContract {
    private static final Configuration HADOOP = new Configuration();

    @TempDir
    static java.nio.file.Path scratch;

    @Override
    CommitFixture newSite() {
        return new CommitFixture(HADOOP, new Path(scratch + "/" + UUID.randomUUID() + "/a b%20c"));
    }

    @Override
    List<Fault> faults() {
        return List.of(Fault.CRASH, Fault.DISK_FULL, Fault.ANSWER_LOST, Fault.CONTACT_LOST, Fault.DELAYED);
    }

    @Override
    String delayedCalls() {
        return "(rename|gather|delete|makeFolder).*";
    }

    @Test
    void refusesAFileSystemWithNoAtomicRename() {
        assertFails(ErrorCode.NO_ATOMIC_RENAME, "s3a://bucket/out", () -> FolderOutput.of(HADOOP, "s3a://bucket/out"));
    }

    @Test
    void refusesPathsThatCannotHoldAResult() {
        for (String out : List.of("", "/", "/tmp/..", "/tmp/.out.evenjoin-0123456789abcdef.staging/out")) {
            assertFails(ErrorCode.BAD_OPTION, "--out", () -> FolderOutput.of(HADOOP, out));
        }
    }

    @Test
    void seesAnInputThroughALink() throws IOException {
        site.run("old", KEEP);
        Path link = new Path(link().toString());

        assertFails(ErrorCode.BAD_OPTION, "overlaps", () -> site.destination().requireNoOverlap(List.of(link)));
    }

    @Test
    void overwritesWhatALinkPointsTo() throws IOException {
        site.run("old", KEEP);
        java.nio.file.Path link = link();
        site.run(FolderOutput.of(HADOOP, link.toString()), "new", OVERWRITE);

        assertThat(site.read()).isEqualTo("new");
        assertThat(link).isSymbolicLink();
    }

    private java.nio.file.Path link() throws IOException {
        java.nio.file.Path out = java.nio.file.Path.of(site.out().toString());
        return Files.createSymbolicLink(out.resolveSibling("link"), out);
    }
}
