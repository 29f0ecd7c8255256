package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/** A local folder as an object store. Each client has a hook of its own, which sees its requests one at a time. */
public final class PausingBucket extends RawLocalFileSystem {
    private static final String CLIENT = "bucket.client";
    private static final Map<String, Hook> HOOKS = new ConcurrentHashMap<>();

    interface Hook {
        void before(String request) throws IOException;
    }

    /** Runs an event before one request. */
    static final class Pause implements Hook {
        private final Hook event;
        private int requestsLeft;

        Pause(int request, Hook event) {
            this.requestsLeft = request;
            this.event = event;
        }

        @Override
        public void before(String request) throws IOException {
            if (requestsLeft-- == 0) {
                event.before(request);
            }
        }

        boolean happened() {
            return requestsLeft < 0;
        }
    }

    static Configuration client(Hook hook) {
        String id = UUID.randomUUID().toString();
        HOOKS.put(id, hook);
        Configuration hadoop = new Configuration(false);
        hadoop.set("fs.paused.impl", PausingBucket.class.getName());
        hadoop.set("fs.paused.impl.disable.cache", "true");
        hadoop.set(CLIENT, id);
        return hadoop;
    }

    static Path path(java.nio.file.Path folder) {
        return new Path("paused", "", folder.toString());
    }

    /** @param contents for each file, its folder if it has one, a space and its text */
    static Committed commit(Output output, String job, IfExists ifExists, List<String> contents) throws IOException {
        return commit(output, job, ifExists, contents, step -> {});
    }

    static Committed commit(
            Output output, String job, IfExists ifExists, List<String> contents, Consumer<CommitStep> steps)
            throws IOException {
        BeginResult begun = output.begin(CommitFixture.job(job), ifExists);
        if (begun instanceof Committed earlier) {
            return earlier;
        }
        try (PendingCommit commit = (PendingCommit) begun) {
            List<DataFile> files = new ArrayList<>();
            for (String content : contents) {
                String[] folderAndText = content.split(" ", -1);
                NewFile file = commit.staging()
                        .filesOf(FileKind.PLAIN, "00000-" + files.size())
                        .in(folderAndText[0])
                        .create();
                try (OutputStream stream = file.stream()) {
                    stream.write(folderAndText[1].getBytes(UTF_8));
                }
                DataFile written = new DataFile(file.name(), 1, folderAndText[1].length());
                files.add(folderAndText[0].isEmpty() ? written : written.in(folderAndText[0]));
            }
            return commit.publish(files, CommitFixture.report(files.size()), steps);
        }
    }

    /** Returns once the thread has ended, or waits for another job. */
    static void runUntilItWaits(Thread thread) {
        thread.start();
        while (thread.isAlive()
                && Stream.of(thread.getStackTrace())
                        .noneMatch(frame -> frame.getClassName().equals(Polling.class.getName()))) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** What a reader finds, in the form that {@link #commit} takes. */
    static List<String> visible(java.nio.file.Path out) throws IOException {
        List<String> contents = new ArrayList<>();
        try (Stream<java.nio.file.Path> all = Files.exists(out) ? Files.walk(out, 2) : Stream.empty()) {
            for (java.nio.file.Path file :
                    all.filter(path -> path.toString().endsWith(".parquet")).toList()) {
                contents.add(out.relativize(file.getParent()) + " " + Files.readString(file));
            }
        }
        return contents.stream().sorted().toList();
    }

    @Override
    public URI getUri() {
        return URI.create("paused:///");
    }

    /** Unlike its parent, it makes no copy if the rename fails. */
    @Override
    public boolean rename(Path from, Path to) throws IOException {
        return request("rename", to, () -> pathToFile(from).renameTo(pathToFile(to)));
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        return request("delete", path, () -> super.delete(path, recursive));
    }

    @Override
    public FileStatus[] listStatus(Path folder) throws IOException {
        return request("list", folder, () -> super.listStatus(folder));
    }

    @Override
    protected OutputStream createOutputStreamWithMode(Path file, boolean append, FsPermission permission)
            throws IOException {
        return request("create", file, () -> {
            Files.createDirectories(pathToFile(file).toPath().getParent());
            return super.createOutputStreamWithMode(file, append, permission);
        });
    }

    /** Without Hadoop's native library, each call would start a process. */
    @Override
    public void setPermission(Path path, FsPermission permission) {}

    private interface Request<T> {
        T send() throws IOException;
    }

    private <T> T request(String kind, Path path, Request<T> request) throws IOException {
        Hook hook = HOOKS.get(getConf().get(CLIENT));
        synchronized (hook) {
            hook.before(kind + " " + path.getName());
            return request.send();
        }
    }
}
