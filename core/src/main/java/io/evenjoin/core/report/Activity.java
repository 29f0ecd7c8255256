package io.evenjoin.core.report;

/** What one of a job's cores does at a moment. A core is a place for one task, whether or not a processor runs it. */
public enum Activity {
    COMPUTING("computing", Group.COMPUTING, "computing"),
    COLLECTOR("collector", Group.COMPUTING, "collecting garbage"),
    SHUFFLE("shuffle", Group.SENDING, "waiting for shuffle blocks"),
    INPUT("input", Group.SENDING, "waiting for the input's bytes"),
    LOCAL_DISK("local_disk", Group.DISK, "waiting for a local disk"),
    RESULT("result", Group.DISK, "waiting for the result to be written"),
    /** The task could run, but other threads, processes or virtual machines had the processors. */
    PROCESSOR("processor", Group.WAITING, "waiting for a processor"),
    NAME_NODE("name_node", Group.WAITING, "waiting for the name node"),
    DRIVER("driver", Group.WAITING, "waiting for the driver"),
    OTHER("other", Group.WAITING, "waiting for something else"),
    /** This includes the time of other jobs' tasks, and of attempts that failed. */
    NO_TASK("no_task", Group.WAITING, "waiting for work");

    public enum Group {
        COMPUTING,
        SENDING,
        DISK,
        WAITING
    }

    private final String key;
    private final Group group;
    private final String phrase;

    Activity(String key, Group group, String phrase) {
        this.key = key;
        this.group = group;
        this.phrase = phrase;
    }

    /** Its name in manifests and summaries, which must not change. */
    public String key() {
        return key;
    }

    public Group group() {
        return group;
    }

    /** Completes "the cores were". */
    public String phrase() {
        return phrase;
    }
}
