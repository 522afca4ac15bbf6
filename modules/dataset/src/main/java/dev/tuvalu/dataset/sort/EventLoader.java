package dev.tuvalu.dataset.sort;

import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.EventTimestamp;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.TimestampUnit;
import dev.tuvalu.dataset.parser.EventParser;
import dev.tuvalu.dataset.parser.TimestampParser;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.InputScanner;
import dev.tuvalu.dataset.reader.RecordReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Reads each row of the input once into a sorter, and checks the properties of the input as a whole. */
final class EventLoader {
    private final EventSchema schema;
    private final InputOptions options;
    private final EventSorter sorter;
    private final Notices notices = new Notices();
    private final TimestampParser timestamps;
    private final EventParser parser;
    private final Tally timedEvents = new Tally();
    private final Tally untimedEvents = new Tally();

    private List<String> untimedColumnNames = List.of();

    private long reorderedCount;
    private boolean hasDistinctTimestamps;
    private double minTimestamp = Double.POSITIVE_INFINITY;
    private EventTimestamp maxTimestamp = EventTimestamp.NONE;

    private static final class Tally {
        private long count;

        // A bit for each objective that has had the label, and for each feature that has had an ID.
        private int positiveMask;
        private int negativeMask;
        private long featureMask;

        private long lateCount;
        private String firstLocation = "";

        /** A label other than 0 and 1 counts as both. */
        void addOutcome(Event.Outcome outcome) {
            positiveMask |= outcome.positiveMask() & ~outcome.omittedMask();
            negativeMask |= ~(outcome.positiveMask() | outcome.omittedMask());
            for (int objective = 0; objective < outcome.details().labels().length(); objective++) {
                negativeMask |= LabelColumns.isBinary(outcome.getLabel(objective)) ? 0 : 1 << objective;
            }
            lateCount += outcome.details().late() ? 1 : 0;
        }
    }

    EventLoader(EventSchema schema, InputOptions options, EventSorter sorter) {
        this.schema = schema;
        this.options = options;
        this.sorter = sorter;
        timestamps = new TimestampParser(options.events().timestampUnit(), notices);
        parser = new EventParser(schema, options, timestamps, notices);
    }

    SortedEvents.Summary loadFiles(List<Path> files) throws IOException {
        long rowCount = new InputScanner(parser, options, notices)
                .scanFiles(files, (record, rowNumber) -> addEvent(parser.parseEvent(record, rowNumber), record));
        sorter.finishInput();
        return summarizeInput(rowCount);
    }

    private void addEvent(Event event, RecordReader records) throws IOException {
        if (event.getOutcome().hasUnknownAction()) {
            if (event.getOutcome().weight() != 0) {
                sorter.addEvent(event);
            }
            throw parser.createActionError(records);
        }
        if (event.getOutcome().weight() == 0) {
            return;
        }
        Tally tally = event.hasTimestamp() ? timedEvents : untimedEvents;
        tally.addOutcome(event.getOutcome());
        for (int feature = 0; feature < schema.features().size(); feature++) {
            tally.featureMask |= Math.min(1L, event.getIdCount(feature)) << feature;
        }
        if (tally.count++ == 0 && parser.readsTimestamps()) {
            tally.firstLocation = parser.describeTimestampLocation(records);
            if (!event.hasTimestamp()) {
                untimedColumnNames = List.copyOf(records.getColumnNames());
            }
            if (timedEvents.count > 0 && untimedEvents.count > 0 && !options.skipInvalid()) {
                throw new IOException("%s; --skip-invalid skips such rows, and %s"
                        .formatted(describeMissingTimestamp(), EventParser.IGNORE_TIMESTAMPS_REMEDY));
            }
        }
        if (event.hasTimestamp()) {
            minTimestamp = Math.min(minTimestamp, event.getTimestamp().rounded());
            int comparison = event.getTimestamp().compareTo(maxTimestamp);
            hasDistinctTimestamps |= comparison != 0 && timedEvents.count > 1;
            if (comparison < 0) {
                reorderedCount++;
            } else {
                maxTimestamp = event.getTimestamp();
            }
        }
        sorter.addEvent(event);
    }

    private SortedEvents.Summary summarizeInput(long rowCount) throws IOException {
        boolean hasTimestamps = timedEvents.count > 0;
        Tally events = hasTimestamps ? timedEvents : untimedEvents;
        TimestampUnit unit = timestamps.resolveUnit();
        if (hasTimestamps) {
            describeTimestamps();
        } else if (events.count > 0 && parser.readsTimestamps()) {
            notices.addStatement(("no event has a timestamp_ms, so the input order is taken as the time order; the"
                            + " columns are %s, and --column timestamp_ms=NAME sorts by one of them")
                    .formatted(Columns.formatNames(untimedColumnNames)));
        }
        if (events.count > 0) {
            describeConstantColumns(events);
        }
        return new SortedEvents.Summary(
                events.count,
                events.lateCount,
                rowCount - events.count,
                hasTimestamps ? unit.convertToMillis(maxTimestamp.rounded() - minTimestamp) : 0,
                hasTimestamps ? unit : null,
                notices.formatLines());
    }

    private void describeConstantColumns(Tally events) {
        if (schema.objectives().isEmpty() && (events.positiveMask & events.negativeMask) == 0) {
            notices.addStatement(("every action is %s, but training and the AUC need both labels; add events with the"
                            + " other label, or change the labels, which are %s")
                    .formatted(events.positiveMask == 0 ? "negative" : "positive", schema.actionLabels()));
        }
        for (int objective = 0; objective < schema.objectives().size(); objective++) {
            if (((events.positiveMask & events.negativeMask) >> objective & 1) == 0) {
                notices.addStatement("the objective %s does not have both labels, which training and the AUC need"
                        .formatted(schema.objectives().get(objective)));
            }
        }
        for (int feature = 0; feature < schema.features().size(); feature++) {
            if ((events.featureMask >> feature & 1) == 0) {
                notices.addStatement("no event has an ID of %1$s; --column %1$s=NAME selects its column"
                        .formatted(schema.features().get(feature).getName()));
            }
        }
    }

    private void describeTimestamps() {
        if (untimedEvents.count > 0) {
            notices.addStatement("skipped rows without a timestamp: %d; the first is %s"
                    .formatted(untimedEvents.count, untimedEvents.firstLocation));
        }
        if (reorderedCount > 0) {
            notices.addStatement("sorted the events by time; events that were out of order: " + reorderedCount);
        }
        if (!hasDistinctTimestamps && timedEvents.count > 1) {
            notices.addStatement("all timestamps are equal, so the events count as simultaneous; "
                    + EventParser.IGNORE_TIMESTAMPS_REMEDY);
        }
    }

    private String describeMissingTimestamp() {
        return "%s: the timestamp is missing, although other events have one".formatted(untimedEvents.firstLocation);
    }
}
