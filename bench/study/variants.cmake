# Writes a copy of one file of the core, in which the designs that lost can be chosen (see design.h).
file(READ ${original} code)
cmake_path(GET original FILENAME name)

function(swap old new)
  string(REPLACE "${old}" "${new}" swapped "${code}")
  if(swapped STREQUAL code)
    message(FATAL_ERROR "${original} no longer holds `${old}`")
  endif()
  set(code "${swapped}" PARENT_SCOPE)
endfunction()

if(name STREQUAL tree_merger.cpp)
  # Nobody is excused: a round leaves when every input has passed it, or at its own deadline.
  swap("  if (pending_.empty()) arrivals_.clear();" [[
  if (pending_.empty()) arrivals_.clear();
  if (study::design.hold != study::Hold::adaptive) {
    const Micros hold = study::design.hold_time(light_hold_);
    Round lowest_mark = no_round;
    for (const Input& input : inputs_) lowest_mark = std::min(lowest_mark, input.mark);
    awaited_ = std::max(lowest_mark, pending_.empty() ? taken_end_ : std::min(awaited_, pending_.end_round()));
    for (; !arrivals_.empty(); arrivals_.pop()) {
      const Arrival& oldest = arrivals_.front();
      if (oldest.end > awaited_ && now < oldest.time + hold) return oldest.time + hold;
      awaited_ = std::max(awaited_, oldest.end);
    }
    return never;
  }]])
  # The other policies do not sleep until one input arrives.
  swap("TreeMerger::likely_last_input() {"
       "TreeMerger::likely_last_input() {\n  if (study::design.hold != study::Hold::adaptive) return std::nullopt;")
  swap("light_hold_ + drain_time" "light_hold_ + static_cast<Micros>(study::design.load_hold_scale * drain_time)")
elseif(name STREQUAL forwarder.cpp)
  swap("if (now < uplink.next_batch)" "if (now < uplink.next_batch && study::design.hold != study::Hold::none)")
elseif(name STREQUAL orders.cpp)
  swap("  Tempo tempo;" "  Tempo tempo;\n  const double scaled_rounds = study::design.window_rounds(rounds);\n#define rounds scaled_rounds")
  swap("  return tempo;" [[
#undef rounds
  if (study::design.block_rounds != 0) tempo.block_rounds = study::design.block_rounds;
  return tempo;]])
elseif(name STREQUAL replica.cpp)
  swap("make_plan(" "study::design.plan_for(")
elseif(name STREQUAL feeder.cpp)
  swap("due + lane_.lateness" "study::stragglers.offer_time(due, lane_.segment, terms) + lane_.lateness")
  string(PREPEND code "#include \"study/real/stragglers.h\"\n")
elseif(name STREQUAL record.cpp)
  # The report then has the kernel's count for every link, and not only for the fullest.
  swap("std::min(busiest_links.size(), max_links)" "busiest_links.size()")
elseif(name STREQUAL partial_codec.cpp)
  swap("out.raw(partial.sums);" "study::write_set_and_sums(out, partial);")
  swap("const ByteView sums = in.raw(partial.sums_size());" "const ByteView sums = study::read_set_and_sums(in, partial);")
elseif(name STREQUAL network.cpp)
  # The fault simulator splits writes at random, which would add headers that no real link carries.
  swap("network_.random_.one_in(8)" "false")
endif()
file(WRITE ${variant} "#include \"study/design.h\"\n${code}")
