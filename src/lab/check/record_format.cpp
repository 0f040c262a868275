#include "lab/check/record.h"

namespace grove {

// The codec finds these by their namespace.
static void decode(ByteReader& in, Verdict& verdict) {
  verdict = in.number<Verdict>(static_cast<std::uint64_t>(Verdict::held));
}

template <class Key, class Value>
static void encode(ByteWriter& out, const std::map<Key, Value>& entries) {
  out.number(entries.size());
  for (const auto& [key, value] : entries) {
    encode(out, key);
    encode(out, value);
  }
}
template <class Key, class Value>
static void decode(ByteReader& in, std::map<Key, Value>& entries) {
  for (std::size_t left = in.count(); left > 0; --left) {
    Value& value = entries[decoded<Key>(in)];
    decode(in, value);
  }
}

}  // namespace grove

namespace grove::check {
namespace {

constexpr std::string_view magic = "grove-run";
constexpr std::uint64_t format_version = 2;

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
    require_format(in.number() == format_version, "another version of Grove wrote it");
    records.push_back(decoded<bool>(in) ? Record(decoded<FinalsRecord>(in))
                                        : Record(decoded<LoadRecord>(in)));
  } while (!in.done());
  return records;
}

}  // namespace grove::check
