// Holds a record's results against its sources' verdicts, and prints what it finds for judge.py.
#include <iostream>

#include "streams.h"

int main(int count, char** words) try {
  if (count != 2) {
    throw std::runtime_error("usage: audit-check RECORD");
  }
  audit::Findings findings;
  const audit::History history(words[1], findings);
  audit::check_streams(words[1], history, findings);
  audit::check_snapshots(words[1], history, findings);
  history.print_outcomes();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
