package dev.tuvalu.table.memory;

import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.table.TableLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The segments of one table and their totals, without versions. One thread writes; lookups are safe on any thread. */
public final class RowStore {
    public static final int NO_POSITION = -1;

    private final TableLayout layout;
    private final RowFormat format;
    private final TableAllocator pageAllocator;
    private final TableAllocator indexAllocator;
    private final RowPages pages;
    private final Segment[] segments;
    private final IndexDescriptors indexDescriptors;
    private final long[] eventCountsByFeature;
    private long rowCount;
    private volatile int maxRowIndexLimit;

    public RowStore(TableLayout layout, TableMemory memory) {
        this.layout = layout;
        this.format = RowFormat.fromLayout(layout);
        this.pageAllocator = new TableAllocator(memory, TableMemory.BlockKind.PAGE);
        this.indexAllocator = new TableAllocator(memory, TableMemory.BlockKind.INDEX);
        this.pages = new RowPages(layout, pageAllocator);
        this.segments = new Segment[layout.segmentCount()];
        this.indexDescriptors = new IndexDescriptors(layout.segmentCount());
        this.eventCountsByFeature = new long[layout.featureCount()];
        Arrays.setAll(segments, number -> new Segment(number, format, pages, indexDescriptors, indexAllocator));
    }

    public TableLayout getLayout() {
        return layout;
    }

    public RowFormat getFormat() {
        return format;
    }

    public RowPages getPages() {
        return pages;
    }

    public Segment getSegment(int number) {
        return segments[number];
    }

    public Segment selectSegment(long positionOrHash) {
        return segments[(int) positionOrHash & (segments.length - 1)];
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the memory of the pages and indexes. Safe on any thread. */
    public long getSizeBytes() {
        return pageAllocator.getAllocatedBytes() + getIndexBytes();
    }

    /** Safe on any thread. */
    public long getIndexBytes() {
        return indexAllocator.getAllocatedBytes();
    }

    /** Returns the memory of the pages if their rows had {@code rowBytes}. Safe on any thread. */
    public long computePageBytes(int rowBytes) {
        return pages.getPageCount() * pages.getRowsPerPage() * rowBytes;
    }

    public long getEventCount(int feature) {
        return eventCountsByFeature[feature];
    }

    /** Returns a row index that no segment has reached. */
    public int getMaxRowIndexLimit() {
        return maxRowIndexLimit;
    }

    /** Returns the address of a row, which is {@link RowFormat#ABSENT_ROW} for {@link #NO_POSITION}. */
    public long getAddress(int position) {
        return pages.getAddress(position);
    }

    long getIndexDescriptor(long hash) {
        return indexDescriptors.getDescriptor(hash);
    }

    /** Returns the descriptors by segment, which the caller must not modify. */
    IndexDescriptors getIndexDescriptors() {
        return indexDescriptors;
    }

    int getPosition(long hash, int rowIndex) {
        return pages.getPosition(pages.getSegment(hash), rowIndex);
    }

    /** Returns the position of a key's row, or {@link #NO_POSITION}. */
    public int findPosition(long hash, int feature, long id) {
        long descriptor = getIndexDescriptor(hash);
        int homeBucket = SegmentIndex.getHomeBucket(descriptor, hash);
        int bucket = homeBucket;
        do {
            long address = SegmentIndex.getBucketAddress(descriptor, bucket);
            long header = NativeMemory.getLong(address);
            for (long slots = SegmentIndex.matchSlots(header, hash); slots != 0; slots &= slots - 1) {
                int position = getPosition(hash, SegmentIndex.getRowIndex(address, slots));
                if (format.hasKey(getAddress(position), feature, id)) {
                    return position;
                }
            }
            if (SegmentIndex.getOverflowCount(header) == 0) {
                break;
            }
            bucket = SegmentIndex.getNextBucket(descriptor, bucket);
        } while (bucket != homeBucket);
        return NO_POSITION;
    }

    /** Like {@link #findPosition}. Beside a running writer the result is right unless the writer changes that key. */
    public int findPositionConcurrently(long hash, int feature, long id) {
        Segment segment = selectSegment(hash);
        while (true) {
            int reclaimCount = segment.getReclaimCount();
            int position = findPosition(hash, feature, id);
            VarHandle.loadLoadFence();
            if (segment.getReclaimCount() == reclaimCount) {
                return position;
            }
        }
    }

    public long insertRow(long hash, int feature, long id) {
        Segment segment = selectSegment(hash);
        long row = segment.insertRow(hash, feature, id);
        rowCount++;
        raiseMaxRowIndexLimit(segment.getRowIndexLimit());
        return row;
    }

    public long insertRowAt(int position, long hash, int feature, long id) {
        rowCount++;
        return selectSegment(position).insertRowAt(pages.getRowIndex(position), hash, feature, id);
    }

    public void removeRow(int position) {
        long row = getAddress(position);
        eventCountsByFeature[format.getFeature(row)] -= format.getEventCount(row);
        selectSegment(position).removeRow(pages.getRowIndex(position));
        rowCount--;
    }

    public void recordTraining(long row, int optimizerState, int eventCount, long clockMillis) {
        format.writeOptimizerFields(row, optimizerState, format.getEventCount(row) + eventCount, clockMillis);
        eventCountsByFeature[format.getFeature(row)] += eventCount;
    }

    public void setOptimizerFields(long row, int optimizerState, long eventCount, long updateMillis) {
        eventCountsByFeature[format.getFeature(row)] += eventCount - format.getEventCount(row);
        format.writeOptimizerFields(row, optimizerState, eventCount, updateMillis);
    }

    /** Passes the position of each row in {@code range} to {@code visitor}, until that returns false. */
    public void visitRange(KeyRange range, IntPredicate visitor) {
        for (int number = 0; number < segments.length; number++) {
            int rowIndexLimit =
                    KeyRanges.overlapsSegment(range, number, segments.length) ? segments[number].getRowIndexLimit() : 0;
            for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex++) {
                int position = pages.getPosition(number, rowIndex);
                long row = getAddress(position);
                int feature = format.getFeature(row);
                if (feature != RowFormat.NO_FEATURE
                        && KeyRanges.containsHash(range, KeyBatch.hashKey(feature, format.getId(row)))
                        && !visitor.test(position)) {
                    return;
                }
            }
        }
    }

    /** Indexes the rows that the caller has written to the pages of an empty segment. */
    public void indexImportedRows(int number, int rowIndexLimit) {
        segments[number].indexImportedRows(rowIndexLimit);
        raiseMaxRowIndexLimit(rowIndexLimit);
        addToTotals(segments[number], 1);
    }

    public void clearSegment(int number) {
        addToTotals(segments[number], -1);
        int rowIndexLimit = segments[number].getRowIndexLimit();
        segments[number].clearRows();
        pages.clearPages(number, rowIndexLimit);
        pages.releasePages(number, 0, rowIndexLimit);
    }

    public void clearSegments() {
        for (Segment segment : segments) {
            segment.clearRows();
        }
        pages.freePages();
        Arrays.fill(eventCountsByFeature, 0);
        rowCount = 0;
    }

    private void raiseMaxRowIndexLimit(int rowIndexLimit) {
        if (rowIndexLimit > maxRowIndexLimit) {
            maxRowIndexLimit = rowIndexLimit;
        }
    }

    private void addToTotals(Segment segment, long sign) {
        rowCount += sign * segment.getRowCount();
        if (format.hasOptimizerState()) {
            for (int rowIndex = 0; rowIndex < segment.getRowIndexLimit(); rowIndex++) {
                long row = segment.getRowAddress(rowIndex);
                if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                    eventCountsByFeature[format.getFeature(row)] += sign * format.getEventCount(row);
                }
            }
        }
    }
}
