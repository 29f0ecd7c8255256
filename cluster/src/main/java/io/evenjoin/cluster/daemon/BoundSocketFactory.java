package io.evenjoin.cluster.daemon;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.apache.hadoop.net.StandardSocketFactory;

/**
 * Binds a data node's outgoing sockets to the address that it listens on. The name node sends
 * clients to the address that a data node connects from, which would otherwise be 127.0.0.1 for all
 * nodes on loopback.
 */
public final class BoundSocketFactory extends StandardSocketFactory {
    static final String HOST_PROPERTY = "evenjoin.host";

    @Override
    public Socket createSocket() throws IOException {
        Socket socket = super.createSocket();
        socket.bind(new InetSocketAddress(System.getProperty(HOST_PROPERTY), 0));
        return socket;
    }
}
