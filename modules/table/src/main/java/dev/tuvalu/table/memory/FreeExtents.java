package dev.tuvalu.table.memory;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;

/** The unused address ranges of a pool, with best-fit allocation and merging of adjacent ranges. Not thread-safe. */
final class FreeExtents {
    private record Extent(long address, long sizeBytes) {}

    private final NavigableMap<Long, Extent> extentsByAddress = new TreeMap<>();
    private final NavigableSet<Extent> extentsBySize =
            new TreeSet<>(Comparator.comparingLong(Extent::sizeBytes).thenComparingLong(Extent::address));

    void addRange(long address, long sizeBytes) {
        long start = address;
        long end = address + sizeBytes;
        Map.Entry<Long, Extent> previous = extentsByAddress.lowerEntry(start);
        if (previous != null && previous.getKey() + previous.getValue().sizeBytes() == start) {
            removeExtent(previous.getValue());
            start = previous.getKey();
        }
        Extent next = extentsByAddress.get(end);
        if (next != null) {
            removeExtent(next);
            end += next.sizeBytes();
        }
        addExtent(new Extent(start, end - start));
    }

    /** Removes {@code sizeBytes} from the smallest range that is large enough, and returns their address. */
    OptionalLong takeRange(long sizeBytes) {
        Extent extent = extentsBySize.ceiling(new Extent(0, sizeBytes));
        if (extent == null) {
            return OptionalLong.empty();
        }
        removeExtent(extent);
        if (extent.sizeBytes() > sizeBytes) {
            addExtent(new Extent(extent.address() + sizeBytes, extent.sizeBytes() - sizeBytes));
        }
        return OptionalLong.of(extent.address());
    }

    private void addExtent(Extent extent) {
        extentsByAddress.put(extent.address(), extent);
        extentsBySize.add(extent);
    }

    private void removeExtent(Extent extent) {
        extentsByAddress.remove(extent.address());
        extentsBySize.remove(extent);
    }
}
