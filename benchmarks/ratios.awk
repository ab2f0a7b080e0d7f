# Reads the "OPERATION CALLERS RATE" lines of each SYSTEM.txt, and prints the rates side by side.

function format_rate(rate) {
  if (rate >= 1000000) return sprintf("%.1fM", rate / 1000000)
  if (rate >= 10000) return sprintf("%.1fk", rate / 1000)
  return sprintf(rate >= 10 ? "%.0f" : "%.2f", rate)
}

function record_rate(key) {
  if ($3 + 0 > rates[key]) {
    rates[key] = $3 + 0
    caller_counts[key] = $2
  }
}

function print_row(table, operation,    peer_operation, column, key, peer_rate) {
  # Only ListGuard has a cursor, which is compared with the peers' Hadoop listing.
  peer_operation = operation
  sub(/^cursor/, "list", peer_operation)
  printf "%-13s", operation
  for (column = 1; column < ARGC; column++) {
    key = table SUBSEP ARGV[column] SUBSEP (ARGV[column] == "listguard.txt" ? operation : peer_operation)
    printf cell_format, rates[key] ? format_rate(rates[key]) (table == "best" ? "@" caller_counts[key] : "") : "-"
    if (ARGV[column] ~ /^(hdfs|juicefs)/ && rates[key] > peer_rate) peer_rate = rates[key]
  }
  key = table SUBSEP "listguard.txt" SUBSEP operation
  print (peer_rate && rates[key] ? sprintf(" %.2f", rates[key] / peer_rate) : " -")
}

function print_table(table, title, width,    column, row) {
  cell_format = " %" width "s"
  printf "%-13s", title
  for (column = 1; column < ARGC; column++) printf cell_format, substr(ARGV[column], 1, length(ARGV[column]) - 4)
  print " ratio"
  for (row = 1; row <= operation_count; row++) {
    if (table == "single" || is_concurrent[operations[row]]) print_row(table, operations[row])
  }
}

/^[a-z_0-9]+ [0-9]+ [0-9.]+$/ {
  if (!($1 in is_concurrent)) operations[++operation_count] = $1
  is_concurrent[$1] += ($2 > 1)
  record_rate("best" SUBSEP FILENAME SUBSEP $1)
  if ($2 == 1) record_rate("single" SUBSEP FILENAME SUBSEP $1)
}

END {
  print_table("best", "ops/s@callers", 10)
  print_table("single", "one caller", 6)
  print "ratio: to the better of hdfs and juicefs. Synced copies: listguard and hdfs 2 of 3, juicefs 1, s3guard 0 (client heap)."
}
