package dev.tuvalu.dataset.embedding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.ExportShardResponse.DormantPart;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DormantRowSpoolTest {
    private static final RowShape SHAPE = new RowShape(2, 1, 12, true);

    @Test
    void keepsTheRowsOfTheLastDownloadThatNoLaterPartRemoves(@TempDir Path directory) throws IOException {
        List<Long> eventCounts = new ArrayList<>();
        try (var spool = new DormantRowSpool(Files.createFile(directory.resolve("spool")))) {
            spool.appendPart(createPart(0, 9, 10).build());
            spool.clearRows();
            spool.appendPart(createPart(0, 1, 11).build());
            spool.appendPart(createPart(1, 1, 12).build());
            spool.appendPart(createPart(0, 2, 13).build());
            var removedKeys = RowKeys.newBuilder().addIds(1).addIds(2).setFeatures(ByteString.copyFrom(new byte[2]));
            spool.appendPart(createPart(0, 1, 14).setRemovedKeys(removedKeys).build());

            spool.visitRows(SHAPE, (rows, index) -> eventCounts.add(rows.getEventCount(index)));
        }

        assertThat(eventCounts).containsExactly(12L, 14L);
        assertThat(directory).isEmptyDirectory();
    }

    private static DormantPart.Builder createPart(int feature, long id, long eventCount) {
        return DormantPart.newBuilder()
                .setAddedRows(StoredRows.createRow(SHAPE, feature, id, new short[1], 0, eventCount, 0)
                        .toByteString());
    }
}
