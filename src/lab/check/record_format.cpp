#include "lab/check/record.h"

namespace grove {

// The codec finds these by their namespace.
static void decode(ByteReader& in, Verdict& verdict) {
  verdict = in.number<Verdict>(static_cast<std::uint64_t>(Verdict::held));
}

}  // namespace grove

namespace grove::check {
namespace {

constexpr std::string_view magic = "grove-run";
constexpr std::uint64_t format_version = 2;

template <class... Fields>
void decode_each(ByteReader& in, Fields&... fields) {
  using grove::decode;
  (decode(in, fields), ...);
}

RunTerms decode_format_1_terms(ByteReader& in) {
  RunTerms terms;
  bool untidy = false;
  decode_each(in, terms.seed, terms.start_unix, terms.first_round, terms.warm_up, terms.measured,
              terms.rounds_per_s, untidy, terms.campus_sensors);
  if (!untidy) return terms;
  terms.skip_share = untidy_skip_share;
  terms.dead_share = untidy_dead_share;
  terms.late_share = untidy_late_share;
  return terms;
}

Record decode_format_1(ByteReader& in, bool is_finals) {
  const RunTerms terms = decode_format_1_terms(in);
  if (is_finals) {
    FinalsRecord pass{.terms = terms};
    decode_each(in, pass.reader, pass.end_round, pass.finals, pass.ticks, pass.provisional_rounds,
                pass.epochs, pass.problems);
    return pass;
  }
  LoadRecord load{.terms = terms};
  decode_each(in, load.sensors, load.readings_per_round, load.connections, load.end_round, load.saved,
              load.refused, load.contested, load.on_time_waits, load.late_waits, load.offer_delays,
              load.fault_waits, load.seconds, load.buildings, load.usage, load.problems);
  return load;
}

}  // namespace

Bytes encode_record(const Record& record) {
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter out(bytes);
  out.number(format_version);
  out.number(record.index());
  std::visit([&](const auto& content) { grove::encode(out, content); }, record);
  return bytes;
}

std::vector<Record> decode_records(ByteView bytes) {
  std::vector<Record> records;
  ByteReader in(bytes);
  do {
    require_format(as_text(in.raw(magic.size())) == magic, "it is not a record of `grove load`");
    const std::uint64_t version = in.number();
    require_format(version == 1 || version == format_version, "another version of Grove wrote it");
    const bool is_finals = decoded<bool>(in);
    records.push_back(version == 1 ? decode_format_1(in, is_finals)
                      : is_finals  ? Record(decoded<FinalsRecord>(in))
                                   : Record(decoded<LoadRecord>(in)));
  } while (!in.done());
  return records;
}

}  // namespace grove::check
