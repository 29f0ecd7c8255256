package io.evenjoin.harness.faults.client;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.HAUtilClient;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.Credentials;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.hadoop.security.token.Token;

/**
 * How programs without our classes get into the cluster's HDFS, as docs/cluster.md has it. The harness logs in with a
 * node's keytab. The programs that it starts get a delegation token, since a standalone executor can use nothing else.
 *
 * @param folder a new one, for those programs' settings and token
 */
public record HdfsLogin(Path folder) {
    private static final String PRINCIPAL = "evenjoin/cluster@EVENJOIN";
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** Hadoop insists on a realm, even where a token needs none. */
    public static final List<String> REALM_OPTIONS =
            List.of("-Djava.security.krb5.realm=EVENJOIN", "-Djava.security.krb5.kdc=unused");

    /** Calls are not encrypted, so that the name node's proxy can tell a rename. */
    public static final Map<String, String> SETTINGS = Map.of(
            "hadoop.security.authentication", "kerberos",
            "hadoop.rpc.protection", "authentication",
            "dfs.data.transfer.protection", "privacy",
            "dfs.encrypt.data.transfer.cipher.suites", "AES/CTR/NoPadding",
            "dfs.namenode.kerberos.principal", PRINCIPAL,
            "yarn.resourcemanager.principal", PRINCIPAL,
            "ipc.client.connect.max.retries.on.sasl", "0");

    /** Logs this process in with the files of a node or a client, as soon as a coordinator answers. */
    public static void logIn(Path nodeFolder) throws IOException, InterruptedException {
        Path access = nodeFolder.resolve("access").toAbsolutePath();
        System.setProperty(
                "java.security.krb5.conf", access.resolve("krb5.conf").toString());
        UserGroupInformation.setConfiguration(settings());
        for (Instant deadline = Instant.now().plus(TIMEOUT); ; Thread.sleep(500)) {
            try {
                UserGroupInformation.loginUserFromKeytab(
                        PRINCIPAL, access.resolve("keytab").toString());
                return;
            } catch (IOException notYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw notYet;
                }
            }
        }
    }

    /** A token as text, for Hadoop's variable HADOOP_TOKEN or its property hadoop.tokens. */
    public static String tokenFor(URI nameNode) throws IOException {
        try (FileSystem hdfs = FileSystem.newInstance(nameNode, settings())) {
            return hdfs.getDelegationToken("evenjoin").encodeToUrlString();
        }
    }

    /** Writes the folder. A client looks its token up by the name node's address, so there is a copy for each. */
    public void write(FileSystem hdfs, List<String> addresses) throws IOException {
        Files.setPosixFilePermissions(Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
        try (OutputStream site = Files.newOutputStream(folder.resolve("core-site.xml"))) {
            settings().writeXml(site);
        }
        Token<?> issued = hdfs.getDelegationToken("evenjoin");
        Credentials tokens = new Credentials();
        add(tokens, issued, HAUtilClient.buildTokenServiceForLogicalUri(hdfs.getUri(), "hdfs"));
        addresses.forEach(
                address -> add(tokens, issued, SecurityUtil.buildTokenService(NetUtils.createSocketAddr(address))));
        try (DataOutputStream file = new DataOutputStream(Files.newOutputStream(folder.resolve("token")))) {
            tokens.writeTokenStorageToStream(file);
        }
    }

    public Map<String, String> environment() {
        return Map.of(
                "JDK_JAVA_OPTIONS",
                String.join(" ", REALM_OPTIONS),
                "HADOOP_CONF_DIR",
                folder.toString(),
                "HADOOP_TOKEN_FILE_LOCATION",
                folder.resolve("token").toString());
    }

    private static void add(Credentials tokens, Token<?> issued, Text service) {
        Token<?> copy = issued.copyToken();
        copy.setService(service);
        tokens.addToken(service, copy);
    }

    private static Configuration settings() {
        Configuration settings = new Configuration(false);
        SETTINGS.forEach(settings::set);
        return settings;
    }
}
