#include "clients/send/several_files.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "clients/send/holds.h"

namespace grove::send {
namespace {

Batch read_whole(InputFile& input, const Campus& campus, const MakeParser& make_parser, Moment future,
                 std::size_t room) {
  input.await_end(std::chrono::hours(24), max_short_pipe_bytes);
  if (!input.can_rewind()) throw UserError("a pipe this long must be sent alone, or saved to a file first");
  const std::unique_ptr<EntryParser> parser = make_parser(input);
  if (survey_file(campus, *parser, future).entries > room) {
    throw UserError(fmt::format(
        "with this file there are more than the {} readings that one run can merge; send a shorter "
        "period in each run, oldest first",
        max_unsorted_entries));
  }
  Batch batch;
  while (batch.then != Batch::Then::end) parser->read(batch, EntryParser::Pass::full);
  return batch;
}

}  // namespace

Batch merge_files(const std::vector<std::string>& paths, const Campus& campus, const MakeParser& make_parser,
                  Moment future) {
  Batch all;
  std::vector<std::size_t> ends;  // Of each file's entries.
  for (const std::string& path : paths) {
    InputFile input(path);
    try {
      Batch one = read_whole(input, campus, make_parser, future, max_unsorted_entries - all.entries.size());
      if (one.entries.empty()) one.timed = all.timed;
      if (!all.entries.empty() && one.timed != all.timed)
        throw UserError("files with times and files with round numbers cannot go in one run");
      for (std::string& note : one.notes) note = fmt::format("{}: {}", input.name(), note);
      all.append(std::move(one));
    } catch (const UserError& error) {
      throw UserError(fmt::format("{}: {}", input.name(), error.what()));
    }
    ends.push_back(all.entries.size());
  }
  if (all.timed) {
    Survey survey(campus, future);
    survey.add(all);
    const Span right_times{first_set_time(survey), future};
    for (std::size_t first = 0; const std::size_t end : ends) {
      mark_ends_of_holds(std::span(all.entries).subspan(first, end - first), campus, right_times);
      first = end;
    }
  }
  all.first_line_out_of_order = 0;
  all.sort();
  return all;
}

}  // namespace grove::send
