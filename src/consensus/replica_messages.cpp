#include "consensus/replica_messages.h"

#include <concepts>
#include <tuple>

namespace grove::replica_message {
namespace {

// Leaves room above any term or index for arithmetic.
constexpr std::uint64_t max_number = std::uint64_t{1} << 62;

template <class Value, class Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

// The layout of each type, for writing and reading alike.
auto fields(Is<LogPosition> auto& it) { return std::tie(it.term, it.index); }
auto fields(Is<StoredEntry> auto& it) { return std::tie(it.term, it.content); }
auto fields(Is<Probe> auto& it) { return std::tie(it.number); }
auto fields(Is<Report> auto& it) {
  return std::tie(it.probe_number, it.recovering, it.last, it.leader_commit);
}
auto fields(Is<VoteRequest> auto& it) { return std::tie(it.pre_vote, it.last); }
auto fields(Is<Vote> auto& it) { return std::tie(it.pre_vote, it.granted); }
auto fields(Is<Append> auto& it) {
  return std::tie(it.previous, it.leader_commit, it.leader_last, it.entries);
}
auto fields(Is<Stored> auto& it) { return std::tie(it.index); }
auto fields(Is<Mismatch> auto& it) { return std::tie(it.previous, it.try_after); }
auto fields(Is<Checkpoint> auto& it) { return std::tie(it.position, it.state); }
auto fields(Is<MendRequest> auto& it) { return std::tie(it.first); }
auto fields(Is<Mend> auto& it) { return std::tie(it.first, it.entries); }
auto fields(Is<Message> auto& it) { return std::tie(it.term, it.has_room, it.bulk_taken_bytes, it.body); }

struct Encoder {
  ByteWriter out;

  void put(std::uint64_t value) { out.number(value); }
  void put(bool value) { out.number(value ? 1 : 0); }
  void put(const Bytes& bytes) { out.blob(bytes); }
  void put(const std::shared_ptr<const Bytes>& bytes) { out.blob(*bytes); }
  void put(const std::vector<StoredEntry>& entries) {
    out.number(entries.size());
    for (const StoredEntry& entry : entries) put(entry);
  }
  void put(const Body& body) {
    out.number(body.index());
    std::visit([this](const auto& alternative) { this->put(alternative); }, body);
  }
  void put(const auto& record) {
    std::apply([this](const auto&... field) { (this->put(field), ...); }, fields(record));
  }
};

struct Decoder {
  ByteReader in;

  void get(std::uint64_t& value) { value = in.number(max_number); }
  void get(bool& value) { value = in.number(1) == 1; }
  void get(Bytes& bytes) {
    const ByteView blob = in.blob();
    bytes.assign(blob.begin(), blob.end());
  }
  void get(std::shared_ptr<const Bytes>& bytes) {
    const ByteView blob = in.blob();
    bytes = std::make_shared<const Bytes>(blob.begin(), blob.end());
  }
  void get(std::vector<StoredEntry>& entries) {
    for (std::size_t left = in.count(); left > 0; --left) get(entries.emplace_back());
  }
  void get(Body& body) { get_alternative<0>(body, in.number(std::variant_size_v<Body> - 1)); }
  void get(auto& record) {
    std::apply([this](auto&... field) { (this->get(field), ...); }, fields(record));
  }

  template <std::size_t candidate>
  void get_alternative(Body& body, std::size_t type) {
    if (type == candidate) return get(body.emplace<candidate>());
    if constexpr (candidate + 1 < std::variant_size_v<Body>) get_alternative<candidate + 1>(body, type);
  }
};

// libraft aborts on terms that fall.
void check_terms(const Append& append, Term leader_term) {
  require_format(append.previous.term > 0 && append.previous.index > 0, "an append follows no entry");
  Term lowest = append.previous.term;
  for (const StoredEntry& entry : append.entries) {
    require_format(entry.term >= lowest, "the terms of an append fall");
    lowest = entry.term;
  }
  require_format(lowest <= leader_term, "an append is from a later term than its sender");
}

std::size_t weight_bytes(const std::vector<StoredEntry>& entries) {
  std::size_t total = 0;
  for (const StoredEntry& entry : entries) total += entry.weight_bytes();
  return total;
}

}  // namespace

void encode(const Message& message, Bytes& out) { Encoder{ByteWriter(out)}.put(message); }

Message decode(ByteView bytes) {
  Decoder decoder{ByteReader(bytes)};
  Message message;
  decoder.get(message);
  require_format(decoder.in.done(), "a replica's message is too long");
  if (const auto* append = std::get_if<Append>(&message.body)) check_terms(*append, message.term);
  return message;
}

std::size_t bulk_bytes(const Body& body) {
  if (const auto* append = std::get_if<Append>(&body)) return weight_bytes(append->entries);
  if (const auto* mend = std::get_if<Mend>(&body)) return weight_bytes(mend->entries);
  if (const auto* checkpoint = std::get_if<Checkpoint>(&body)) return checkpoint->state.size();
  return 0;
}

}  // namespace grove::replica_message
