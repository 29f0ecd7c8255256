package io.evenjoin.cluster.kerberos;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.ClusterSettings;
import io.evenjoin.cluster.layout.HttpDigest;
import io.evenjoin.cluster.layout.Installation;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.cluster.layout.PrivateFiles;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files with which HDFS's daemons and other people's programs get in. docs/cluster.md says how to use them. */
public record AccessFolder(NodeFolder folder) {
    public Path keytab() {
        return path().resolve("keytab");
    }

    public Path krb5() {
        return path().resolve("krb5.conf");
    }

    public Path keyStore() {
        return path().resolve("tls.jks");
    }

    public void write(Node node) throws IOException {
        Cluster cluster = node.cluster();
        PrivateFiles.folder(path());
        AtomicFiles.write(keytab(), new Realm(cluster.secret()).keytab());
        AtomicFiles.write(krb5(), Files.readString(Installation.current().conf("krb5.conf")) + realms(node));
        AtomicFiles.write(path().resolve("core-site.xml"), ClusterSettings.toXml(ClusterSettings.ofHdfs(cluster)));
        AtomicFiles.write(
                path().resolve("netrc"),
                "default login %s password %s\n"
                        .formatted(HttpDigest.USER, new HttpDigest(cluster.secret()).password()));
        Tls tls = Tls.of(cluster.secret());
        tls.writeStore(keyStore(), node.host());
        AtomicFiles.write(path().resolve("ca.pem"), tls.certificatePem());
        AtomicFiles.write(path().resolve("client.pem"), tls.certificatePem() + tls.keyPem());
    }

    private Path path() {
        return folder.root().resolve("access");
    }

    /** A node's own {@link Kdc} comes first, since it is up whenever the node's daemons are. */
    private static String realms(Node node) {
        Cluster cluster = node.cluster();
        return Stream.concat(
                        node.role() == Role.CLIENT ? Stream.empty() : Stream.of(node.address(Kdc.portOf(node.role()))),
                        cluster.coordinators().stream().map(host -> cluster.address(host, Port.COORDINATOR_KDC)))
                .distinct()
                .map(address -> "    kdc = " + address + "\n")
                .collect(Collectors.joining("", "\n[realms]\n  " + Realm.NAME + " = {\n", "  }\n"));
    }
}
