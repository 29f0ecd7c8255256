package io.evenjoin.cluster.daemon;

import static javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag.REQUIRED;

import io.evenjoin.cluster.layout.Secret;
import io.evenjoin.cluster.layout.Tls;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.server.auth.DigestLoginModule;

/**
 * The password with which ZooKeeper's servers and clients prove themselves to each other. The masters run what they
 * find in ZooKeeper, so whoever can write there can run any command on the workers. It is held in memory, where
 * ZooKeeper would usually read a JAAS file. The login protects nothing that follows it, so it takes place within {@link
 * Tls}.
 */
final class ZooKeeperLogin extends Configuration {
    static final String SERVER_SETTINGS = """
            authProvider.1=org.apache.zookeeper.server.auth.SASLAuthenticationProvider
            sessionRequireClientSASLAuth=true
            quorum.auth.enableSasl=true
            quorum.auth.learnerRequireSasl=true
            quorum.auth.serverRequireSasl=true
            sslQuorum=true
            serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory
            """;

    private static final String USER = "evenjoin";

    private final String password;

    private ZooKeeperLogin(String password) {
        this.password = password;
    }

    static void install(Secret secret) {
        // In that mode, which is its default, ZooKeeper takes no password.
        System.setProperty("zookeeper.fips-mode", "false");
        setConfiguration(new ZooKeeperLogin(secret.keyFor("zookeeper")));
    }

    /** For servers and clients alike. */
    static Map<String, String> tlsProperties(Path store) {
        Map<String, String> properties = new TreeMap<>();
        properties.put("zookeeper.client.secure", "true");
        // Without its package, since Hadoop has a copy of the client in another.
        properties.put("zookeeper.clientCnxnSocket", "ClientCnxnSocketNetty");
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            // A server would take only the first, and Hadoop's client offers only the second.
            properties.put(prefix + "enabledProtocols", "TLSv1.3,TLSv1.2");
            properties.put(prefix + "hostnameVerification", "false");
            for (String use : List.of("keyStore", "trustStore")) {
                properties.put(prefix + use + ".location", store.toString());
                properties.put(prefix + use + ".password", Tls.STORE_PASSWORD);
            }
        }
        return properties;
    }

    @Override
    public AppConfigurationEntry[] getAppConfigurationEntry(String name) {
        return switch (name) {
            case "Server", "QuorumServer" -> digest(Map.of("user_" + USER, password));
            case "Client", "QuorumLearner" -> digest(Map.of("username", USER, "password", password));
            default -> null;
        };
    }

    private static AppConfigurationEntry[] digest(Map<String, String> options) {
        return new AppConfigurationEntry[] {
            new AppConfigurationEntry(DigestLoginModule.class.getName(), REQUIRED, options)
        };
    }
}
