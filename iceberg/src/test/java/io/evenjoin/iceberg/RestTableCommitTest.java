package io.evenjoin.iceberg;

import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;

/** A REST catalog is sent changes and conditions instead of a pointer. Iceberg's own server logic answers, without HTTP. */
class RestTableCommitTest extends TableCommitContract {
    public static final class InProcess extends RESTCatalog {
        public InProcess() {
            super(properties -> new RESTCatalogAdapter(
                    CatalogUtil.loadCatalog(JdbcCatalog.class.getName(), "server", properties, new Configuration())));
        }
    }

    @Override
    Map<String, String> store() {
        return Map.of("catalog-impl", InProcess.class.getName());
    }
}
