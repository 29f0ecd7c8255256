# Heartbeats of thousands of executors

**Decision.** The part of a heartbeat's response that describes failed executors has a version. It is serialised once, and sent only to an executor that names another version.

With a tenth of 8,000 executors silent, one second's heartbeats cost the driver 1.5 s and 90 MB. Each response scanned all suspects twice, and carried them all.
Now a response is under 2 kB while the suspects stay the same. The suspects that an executor serves are indexed once a tick, and its share of the probes is drawn by the gaps between them.

The executor names the version that it has, and the driver does not remember what it sent. So a lost response is made up for by the next.

One agent for each host would also divide the heartbeats by the executors on it. It was not built: an executor that is frozen while its neighbours run must still be noticed.
