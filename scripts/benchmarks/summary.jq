# Condenses a report of `tuvalu bench` to two lines. Latencies are p50/p99/max in milliseconds.

def format_number: if . > 1e300 then "inf" elif . >= 100 then round else . * 10 | round / 10 end | tostring;

def format_latency($name):
  select(.count > 0)
  | "\($name) \([.p50, .p99, .max] | map(format_number) | join("/"))"
    + (if .errors + .refusals > 0 then " (\(.errors) errors, \(.refusals) refusals)" else "" end);

def format_values: to_entries | map("\(.key) \(.value | format_number)") | join(" ");

if .audit_passed then
  ([
    "\(.events_per_second | round) events/s \(.scores_per_second | round) requests/s",
    (.freshness_ms | format_latency("freshness")),
    (.ack_ms | format_latency("ack")),
    (.score_ms | format_latency("score")),
    (.generator_lateness_ms | format_latency("lateness"))
  ] | join(", ")),
  "  cores: \(.servers.roles | map_values(.busy_cores) | format_values); ms: \(.servers.stage_mean_ms | format_values)"
else
  "audit failed: \(.audit_failures[0])"
end
