package io.evenjoin.resilience.hdfs;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.net.Peer;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.net.SocketInputStream;
import org.apache.hadoop.net.StandardSocketFactory;
import org.apache.hadoop.security.token.Token;

/**
 * An HDFS client whose reads leave a data node as soon as the link to it is known to be broken. HDFS has one time-out
 * for connecting and for reading, which must be long enough for a busy disk.
 *
 * <pre>
 *   connect --- 1.5 s without an answer ---------------------------------+--&gt; HDFS turns to the next replica
 *   read ------ 1 s without a byte --&gt; probe --- no answer --------------+
 *                  ^                     +------ answer: it is only slow
 *                  +---------------------------- wait on, up to the time-out
 * </pre>
 */
final class ProbingClient extends DFSClient {
    private static final Duration LATE = Duration.ofSeconds(1);

    ProbingClient(URI uri, Configuration conf, FileSystem.Statistics statistics) throws IOException {
        super(uri, conf, statistics);
    }

    /** Whether Hadoop's own client would open plain connections too. */
    static boolean suits(Configuration conf) {
        return conf.getTrimmed("dfs.client.local.interfaces", "").isEmpty()
                && NetUtils.getSocketFactory(conf, ClientProtocol.class).getClass() == StandardSocketFactory.class;
    }

    @Override
    public Peer newConnectedPeer(InetSocketAddress address, Token<BlockTokenIdentifier> token, DatanodeID node)
            throws IOException {
        Socket socket = connect(address, node);
        try {
            Peer plain = DFSUtilClient.peerFromSocket(socket);
            plain.setWriteTimeout(getConf().getSocketTimeout());
            Peer probing = withInput(plain, new ProbingInput(socket.getChannel(), address, node));
            return getSaslDataTransferClient().peerSend(probing, this, token, node);
        } catch (IOException | RuntimeException e) {
            socket.close();
            throw e;
        }
    }

    private static Socket connect(InetSocketAddress address, DatanodeID node) throws IOException {
        // After a failed read, HDFS at once tries the same data node again.
        if (BrokenLinks.hasJustFailed(node)) {
            throw new ConnectException("The data node at " + address + " has just failed to answer");
        }
        Socket socket = SocketChannel.open().socket();
        try {
            NetUtils.connect(socket, address, (int) BrokenLinks.CONNECT_TIMEOUT.toMillis());
            BrokenLinks.record(node, true);
            return socket;
        } catch (IOException e) {
            socket.close();
            // An interrupt of the thread says nothing about the link.
            if (e instanceof SocketTimeoutException) {
                BrokenLinks.record(node, false);
            }
            throw e;
        }
    }

    private static Peer withInput(Peer peer, ProbingInput input) {
        return (Peer) Proxy.newProxyInstance(
                Peer.class.getClassLoader(), new Class<?>[] {Peer.class}, (self, method, arguments) -> {
                    try {
                        return method.getName().startsWith("getInputStream") ? input : method.invoke(peer, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private final class ProbingInput extends SocketInputStream {
        private final InetSocketAddress address;
        private final DatanodeID node;

        ProbingInput(SocketChannel channel, InetSocketAddress address, DatanodeID node) throws IOException {
            super(channel, LATE.toMillis());
            this.address = address;
            this.node = node;
        }

        /** The stream's other methods read through this one. */
        @Override
        public int read(ByteBuffer target) throws IOException {
            int timeoutMillis = getConf().getSocketTimeout();
            for (long waitedMillis = LATE.toMillis(); ; waitedMillis += LATE.toMillis()) {
                try {
                    return super.read(target);
                } catch (SocketTimeoutException late) {
                    if ((timeoutMillis > 0 && waitedMillis >= timeoutMillis) || !BrokenLinks.probe(node, address)) {
                        throw late;
                    }
                }
            }
        }
    }
}
