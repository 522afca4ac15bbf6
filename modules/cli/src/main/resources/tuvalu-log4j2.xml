<?xml version="1.0" encoding="UTF-8"?>
<!-- Logs go to standard error, or to at most four files of 16 MB when TUVALU_LOG_FILE is set. -->
<Configuration status="error" shutdownHook="disable">
  <Properties>
    <!-- BookKeeper puts the details of a message, such as the address, into the context map. -->
    <Property name="pattern">%d{ISO8601_OFFSET_DATE_TIME_HHCMM} %-5level [%thread] %logger{1} %message%notEmpty{ %X}%n</Property>
  </Properties>
  <Appenders>
    <Select>
      <EnvironmentArbiter propertyName="TUVALU_LOG_FILE">
        <RollingFile name="output" fileName="${env:TUVALU_LOG_FILE}" filePattern="${env:TUVALU_LOG_FILE}.%i">
          <PatternLayout pattern="${pattern}"/>
          <SizeBasedTriggeringPolicy size="16 MB"/>
          <DefaultRolloverStrategy max="3" fileIndex="min"/>
        </RollingFile>
      </EnvironmentArbiter>
      <DefaultArbiter>
        <Console name="output" target="SYSTEM_ERR">
          <PatternLayout pattern="${pattern}"/>
        </Console>
      </DefaultArbiter>
    </Select>
  </Appenders>
  <Loggers>
    <Logger name="dev.tuvalu" level="${env:TUVALU_LOG_LEVEL:-warn}" additivity="false">
      <AppenderRef ref="output"/>
    </Logger>
    <!-- ZooKeeper warns, with a stack trace, about every attempt to reach a stopped peer. -->
    <Logger name="org.apache.zookeeper" level="${env:TUVALU_LIBRARY_LOG_LEVEL:-error}"/>
    <!-- It warns on a machine with only a loopback interface, and its random replacement serves as well. -->
    <Logger name="io.netty.util.internal.MacAddressUtil" level="${env:TUVALU_LIBRARY_LOG_LEVEL:-error}"/>
    <!-- Logs a stack trace whenever two handles of one ledger close, because the second finds no watch to remove. -->
    <Logger name="org.apache.bookkeeper.meta.AbstractZkLedgerManager" level="${env:TUVALU_LIBRARY_LOG_LEVEL:-off}"/>
    <Root level="${env:TUVALU_LIBRARY_LOG_LEVEL:-warn}">
      <AppenderRef ref="output">
        <Filters>
          <!-- A new storage node's journal has no mark yet. -->
          <StringMatchFilter text="this is okay if it is the first time" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- A hint to the page cache, which BookKeeper then stops giving. -->
          <StringMatchFilter text="Failed to perform posix_fadvise" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- Every takeover and storage probe fences a ledger. -->
          <RegexFilter regex="Ledger fenced" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- An entry that exceeds the read cache is still read. -->
          <RegexFilter regex="entrySize > segmentSize.*" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- A restarted storage node reports a missing entry with this code, and Tuvalu then recovers the ledger. -->
          <RegexFilter regex="Unauthorized access to ledger.*|Failure while reading entries.*while recovering ledger"
                       onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- Nodes start in any order, and Tuvalu logs what each is waiting for. -->
          <RegexFilter regex="Failed to create zookeeper client|Not enough bookies to create ledger"
                       onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- Every new storage node tries to create BookKeeper's metadata, and only the first succeeds. -->
          <RegexFilter regex="Ledger root path already exists" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- A coordinator closes its election connections when it begins to vote. -->
          <RegexFilter regex="Exception while submitting quorum connection request|Failed to send last message.*"
                       onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- PollBudget ends a large poll with an exception from its deserializer. -->
          <StringMatchFilter text="Deserializers with error" onMatch="DENY" onMismatch="NEUTRAL"/>
          <!-- BookKeeper logs an error for every entry that it cannot send to a stopped storage node. -->
          <BurstFilter level="error" rate="10" maxBurst="200"/>
        </Filters>
      </AppenderRef>
    </Root>
  </Loggers>
</Configuration>
