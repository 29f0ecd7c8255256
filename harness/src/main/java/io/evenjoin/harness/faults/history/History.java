package io.evenjoin.harness.faults.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** All that a run did and saw. The order of the events means nothing: each carries its own times. */
public record History(List<Event> events) {
    static final ObjectMapper JSON = new ObjectMapper();

    /** Merges files of JSON lines, such as the clients' record and a list of faults injected by other means. */
    public static History read(List<Path> files) throws IOException {
        List<Event> events = new ArrayList<>();
        for (Path file : files) {
            events.addAll(JSON.readerFor(Event.class)
                    .<Event>readValues(Files.readString(file))
                    .readAll());
        }
        return new History(events);
    }

    public <E extends Event> Stream<E> all(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    public Setup setup() {
        return all(Setup.class).findFirst().orElseThrow();
    }

    public Stream<Job> jobs() {
        return all(Job.class);
    }

    public Stream<Job> jobsFor(String out) {
        return jobs().filter(job -> job.out().equals(out));
    }

    public Stream<Execution> executions() {
        return all(Execution.class);
    }

    /** The reads of what jobs write, and not of what statements write. */
    public Stream<Read> readsOfJobs() {
        return all(Read.class)
                .filter(read ->
                        executions().noneMatch(execution -> execution.out().equals(read.out())));
    }

    public Stream<Read> readsOf(String out) {
        return all(Read.class).filter(read -> read.out().equals(out));
    }
}
