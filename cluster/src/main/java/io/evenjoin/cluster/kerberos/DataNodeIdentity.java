package io.evenjoin.cluster.kerberos;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.sasl.RealmCallback;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import javax.security.sasl.SaslServerFactory;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.FastSaslClientFactory;
import org.apache.hadoop.security.FastSaslServerFactory;
import org.apache.hadoop.security.SaslPropertiesResolver;

/**
 * Makes sure that a block's connection ends at the data node that was called. HDFS's login proves only that it ends at some
 * data node, so whoever has taken a stopped one's port could relay it to another.
 *
 * <pre>
 *   client --- calls A ---&gt; impostor at A ---&gt; data node B
 *          &lt;------------- "my realm is B" ----            the client hangs up
 * </pre>
 *
 * The realm is part of the login's hash, so a relay cannot change it. A client without this class accepts any realm.
 * By the realm, a {@link SealingClient} also knows our data nodes from those of another HDFS.
 */
public final class DataNodeIdentity extends SaslPropertiesResolver {
    static final String SETTING = "dfs.data.transfer.saslproperties.resolver.class";

    private static final String OFFERED_REALM = "com.sun.security.sasl.digest.realm";
    private static final String EXPECTED_REALM = "evenjoin.realm";
    private static final String PRIVACY = "auth-conf";
    private static final String REALM_PREFIX = "evenjoin-sealed@";

    static {
        // HDFS has no hook in the login, apart from the factories that it keeps.
        Failable.run(() -> {
            Class<?> login = Class.forName("org.apache.hadoop.hdfs.protocol.datatransfer.sasl.SaslParticipant");
            FieldUtils.writeDeclaredStaticField(
                    login, "saslClientFactory", new Clients(new FastSaslClientFactory(null)), /* forceAccess= */ true);
            FieldUtils.writeDeclaredStaticField(
                    login, "saslServerFactory", new Servers(new FastSaslServerFactory(null)), /* forceAccess= */ true);
        });
    }

    /** Null in any other process than a data node. */
    private InetAddress ownAddress;

    /** A data node stays bound to the address of its start, whatever its name comes to mean. */
    @Override
    public void setConf(Configuration conf) {
        super.setConf(conf);
        String host = conf.get("dfs.datanode.hostname");
        ownAddress = host == null ? null : Failable.call(() -> InetAddress.getByName(host));
    }

    @Override
    public Map<String, String> getServerProperties(InetAddress client) {
        Map<String, String> properties = with(OFFERED_REALM, ownAddress);
        properties.put(Sasl.QOP, PRIVACY + "," + SealingServer.PROTECTION);
        // The choice of the cipher that carries the keys is not signed, and the weakest has 40 bits.
        properties.put(Sasl.STRENGTH, "high");
        return properties;
    }

    @Override
    public Map<String, String> getClientProperties(InetAddress dataNode) {
        return with(EXPECTED_REALM, dataNode);
    }

    private Map<String, String> with(String key, InetAddress dataNode) {
        Map<String, String> properties = new HashMap<>(getDefaultProperties());
        properties.put(key, REALM_PREFIX + dataNode.getHostAddress());
        return properties;
    }

    private record Servers(SaslServerFactory hadoops) implements SaslServerFactory {
        @Override
        public SaslServer createSaslServer(
                String mechanism, String protocol, String server, Map<String, ?> properties, CallbackHandler answers)
                throws SaslException {
            if (!properties.containsKey(OFFERED_REALM)) {
                return hadoops.createSaslServer(mechanism, protocol, server, properties, answers);
            }
            Map<String, Object> ofLogin = new HashMap<>(properties);
            ofLogin.put(Sasl.QOP, PRIVACY);
            return new SealingServer(hadoops.createSaslServer(mechanism, protocol, server, ofLogin, answers));
        }

        @Override
        public String[] getMechanismNames(Map<String, ?> properties) {
            return hadoops.getMechanismNames(properties);
        }
    }

    private record Clients(SaslClientFactory hadoops) implements SaslClientFactory {
        @Override
        public SaslClient createSaslClient(
                String[] mechanisms,
                String user,
                String protocol,
                String server,
                Map<String, ?> properties,
                CallbackHandler answers)
                throws SaslException {
            AtomicBoolean isOurs = new AtomicBoolean();
            SaslClient login = hadoops.createSaslClient(
                    mechanisms, SealingClient.ROLE, protocol, server, properties, questions -> {
                        for (Callback question : questions) {
                            // A job may also use another HDFS. None of our data nodes would accept that one's realm.
                            if (question instanceof RealmCallback realm
                                    && String.valueOf(realm.getDefaultText()).startsWith(REALM_PREFIX)) {
                                check(realm.getDefaultText(), properties.get(EXPECTED_REALM));
                                isOurs.set(true);
                            }
                        }
                        answers.handle(questions);
                    });
            return new SealingClient(login, isOurs::get);
        }

        @Override
        public String[] getMechanismNames(Map<String, ?> properties) {
            return hadoops.getMechanismNames(properties);
        }

        private static void check(String offered, Object expected) throws SaslException {
            if (expected != null && !offered.equals(expected)) {
                throw new SaslException("The data node " + offered + " has answered in the place of " + expected);
            }
        }
    }
}
