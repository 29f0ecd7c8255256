package io.evenjoin.resilience;

import io.evenjoin.resilience.detector.Heartbeat;
import io.evenjoin.resilience.detector.HeartbeatResponse;
import io.evenjoin.resilience.detector.Peer;
import io.evenjoin.resilience.fetch.FetchRoutes;
import io.evenjoin.resilience.fetch.Proxy;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Carries heartbeats and their responses. Most of a response describes the failed executors, and is the same for all. So
 * that part has a version, is serialised once, and is sent only to an executor that has another version.
 */
final class HeartbeatCodec {
    private record Failures(Set<String> addressesToAvoid, Map<String, List<Proxy>> ofSuspects, Set<String> dead)
            implements Serializable {
        static final Failures NONE = new Failures(Set.of(), Map.of(), Set.of());
    }

    private record Request(Heartbeat heartbeat, long knownVersion) implements Serializable {}

    /** @param failures null if the executor has this version */
    private record Reply(List<Peer> peersToProbe, List<Proxy> proxies, long version, byte[] failures)
            implements Serializable {}

    private HeartbeatCodec() {}

    static final class OfDriver {
        private Failures failures = Failures.NONE;
        private byte[] serialized;
        private long version;

        byte[] answer(Object bytes, Function<Heartbeat, HeartbeatResponse> coordinator)
                throws IOException, ClassNotFoundException {
            Request request = Messages.deserialize(bytes, Request.class);
            return Messages.serialize(reply(request, coordinator));
        }

        private synchronized Reply reply(Request request, Function<Heartbeat, HeartbeatResponse> coordinator)
                throws IOException {
            HeartbeatResponse response = coordinator.apply(request.heartbeat());
            FetchRoutes routes = response.routes();
            Failures now = new Failures(response.addressesToAvoid(), routes.ofSuspects(), routes.dead());
            if (!now.equals(failures)) {
                serialized = Messages.serialize(now);
                version++;
            }
            // Until the next tick, comparing them then takes only three comparisons of references.
            failures = now;
            return new Reply(
                    response.peersToProbe(),
                    routes.others(),
                    version,
                    request.knownVersion() == version ? null : serialized);
        }
    }

    static final class OfExecutor {
        private Failures failures = Failures.NONE;
        private long version;

        byte[] request(Heartbeat heartbeat) throws IOException {
            return Messages.serialize(new Request(heartbeat, version));
        }

        HeartbeatResponse response(Object bytes) throws IOException, ClassNotFoundException {
            Reply reply = Messages.deserialize(bytes, Reply.class);
            if (reply.failures() != null) {
                failures = Messages.deserialize(reply.failures(), Failures.class);
                version = reply.version();
            }
            return new HeartbeatResponse(
                    reply.peersToProbe(),
                    failures.addressesToAvoid(),
                    new FetchRoutes(failures.ofSuspects(), reply.proxies(), failures.dead()));
        }
    }
}
