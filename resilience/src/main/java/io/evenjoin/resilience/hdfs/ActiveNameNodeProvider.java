package io.evenjoin.resilience.hdfs;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.ipc.RemoteException;

/**
 * Finds the active name node by asking all of them at once. Hadoop tries them in turn, so that a frozen one costs each
 * new process a whole time-out.
 *
 * <pre>
 *   "is / there?" --+--&gt; frozen    ...         the call stays open, and is not repeated
 *                   +--&gt; standby   refuses     is chosen if nobody has answered a second later
 *                   +--&gt; active    answers     is chosen
 * </pre>
 *
 * A call to a standby fails at once, and Hadoop's retries then come back here. Only the question goes to everyone: a
 * frozen name node that was sent a rename could carry it out long afterwards.
 */
public final class ActiveNameNodeProvider extends ConfiguredFailoverProxyProvider<ClientProtocol> {
    private static final long WAIT_AFTER_STANDBY_SECONDS = 1;

    private enum State {
        ACTIVE,
        STANDBY,
        UNREACHABLE
    }

    private record Answer(NNProxyInfo<ClientProtocol> nameNode, State state) {}

    private final Set<NNProxyInfo<ClientProtocol>> asked = new HashSet<>();
    private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();

    /** Hadoop calls this by reflection. */
    public ActiveNameNodeProvider(
            Configuration conf, URI uri, Class<ClientProtocol> protocol, HAProxyFactory<ClientProtocol> factory) {
        super(conf, uri, protocol, factory);
    }

    /** Hadoop asks when a client is made, and after each call that has failed for want of the active name node. */
    @Override
    public synchronized ProxyInfo<ClientProtocol> getProxy() {
        askAll();
        try {
            return awaitBest();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return super.getProxy();
        }
    }

    /** Asks each name node that has no question open. A late answer is kept only if it says "active". */
    private void askAll() {
        answers.removeIf(late -> late.state() != State.ACTIVE && asked.remove(late.nameNode()));
        for (NNProxyInfo<ClientProtocol> nameNode : proxies) {
            ClientProtocol calls = createProxyIfNeeded(nameNode).proxy;
            if (asked.add(nameNode)) {
                DaemonThreads.named("evenjoin-ask-name-node")
                        .newThread(() -> answers.add(new Answer(nameNode, stateOf(calls))))
                        .start();
            }
        }
    }

    private ProxyInfo<ClientProtocol> awaitBest() throws InterruptedException {
        ProxyInfo<ClientProtocol> standby = null;
        while (!asked.isEmpty()) {
            Answer answer =
                    standby == null ? answers.take() : answers.poll(WAIT_AFTER_STANDBY_SECONDS, TimeUnit.SECONDS);
            if (answer == null) {
                break;
            }
            asked.remove(answer.nameNode());
            if (answer.state() == State.ACTIVE) {
                return answer.nameNode();
            }
            standby = answer.state() == State.STANDBY ? answer.nameNode() : standby;
        }
        return standby == null ? super.getProxy() : standby;
    }

    private static State stateOf(ClientProtocol nameNode) {
        try {
            nameNode.getFileInfo("/");
            return State.ACTIVE;
        } catch (RemoteException refusal) {
            return State.STANDBY;
        } catch (IOException | RuntimeException e) {
            return State.UNREACHABLE;
        }
    }
}
