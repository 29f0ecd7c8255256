package io.evenjoin.iceberg;

import java.util.Map;

class LocalTableCommitTest extends TableFaultContract {
    @Override
    Map<String, String> store() {
        return Map.of();
    }
}
