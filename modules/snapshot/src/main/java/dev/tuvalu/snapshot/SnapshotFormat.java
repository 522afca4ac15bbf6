package dev.tuvalu.snapshot;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;

/**
 * The files of a snapshot directory.
 *
 * <pre>
 * manifest.json  format_version, created_at and row_count; from version 3 also the fields of a SnapshotOrigin
 * lifecycle.bin  from version 2: a ShardLifecycle message per shard, each after its length
 * sources.txtpb  from version 2: a SourceList message as text
 * model.conf     the settings that define the model, as a configuration file
 * shard-N.bin    RowOperation messages, each after its length as a varint, whose ranges cover shard N
 * dense.bin      one such message, with the dense model
 * fingerprints-P.bin  from version 4: the FingerprintPage messages of partition P, each after its length. The
 *                manifest then has fingerprint_file_count.
 * SHA256SUMS     the SHA-256 of each other file, as sha256sum writes it
 * </pre>
 *
 * <p>From version 3, all files reflect one cut. In version 2, the lifecycle and the sources were read before any row, and
 * sources-after.txtpb has the sources after the last row.
 *
 * <p>The checksum file is written last, after the others are durable. A directory without it is no snapshot. One
 * without row_count holds only the record of deletions.
 */
final class SnapshotFormat {
    static final int VERSION = 4;

    /** The version that is written at cluster version 1, whose release cannot read the later skip histories. */
    static final int FIRST_CLUSTER_VERSION_FORMAT = 3;

    static final String MANIFEST_FILE = "manifest.json";
    static final String CONFIG_FILE = "model.conf";
    static final String LIFECYCLE_FILE = "lifecycle.bin";
    static final String SOURCES_FILE = "sources.txtpb";
    static final String LATER_SOURCES_FILE = "sources-after.txtpb";
    static final String DENSE_FILE = "dense.bin";
    static final String FINGERPRINT_FILE_COUNT_KEY = "fingerprint_file_count";

    static final String CHECKSUM_SEPARATOR = "  ";

    private SnapshotFormat() {}

    /** The defaults supply the keys that were added after the text's release. */
    static Config parseModelConfig(String text) {
        return ConfigFactory.parseString(text).withFallback(ConfigFactory.defaultReference());
    }

    static String getShardFile(int shard) {
        return "shard-%d.bin".formatted(shard);
    }

    static String getFingerprintFile(int partition) {
        return "fingerprints-%d.bin".formatted(partition);
    }
}
