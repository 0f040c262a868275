#include "gateway/journal/other_host.h"

#include "gateway/journal/timing.h"

namespace grove::journal {

OtherHost::OtherHost(Transport& transport, const Peer& self, const Peer& other, JournalId journal)
    : link_(transport, other, self < other,
            {.max_frame_bytes = 2 * max_record_bytes, .max_silence = max_silence, .redial_delay = tick}),
      journal_(journal) {}

void OtherHost::on_connected(ConnectionId connection, bool shares_keys, Micros now) {
  shares_keys_ = shares_keys;
  link_.on_connected(connection, now);
  heard_ = told_ = std::nullopt;
}

void OtherHost::on_closed(Micros now) {
  link_.on_closed(now);
  forget_if_closed();
}

void OtherHost::receive(ByteView bytes, Micros now, const std::function<void(const Message&)>& take) {
  link_.receive(bytes, now, [&](ByteView frame) {
    const Message message = read_message(frame);
    if (const auto* status = std::get_if<Status>(&message)) {
      // A host is listed for its next journal before it knows that, and connects anew once it does.
      if (status->journal != journal_) return;
      heard_ = *status;
    }
    require_format(heard_.has_value(), "a host must begin with its status");
    require_format(shares_keys_ || std::holds_alternative<Status>(message), "a host lacks the keys for that");
    take(message);
  });
  forget_if_closed();
}

void OtherHost::maintain(Micros now) {
  link_.maintain(now);
  forget_if_closed();
}

void OtherHost::close(Micros now) {
  link_.close(now);
  forget_if_closed();
}

void OtherHost::forget_if_closed() {
  if (!link_.connected()) heard_ = told_ = std::nullopt;
}

void OtherHost::send(const Message& message, Micros now) {
  if (link_.connected()) link_.send(now, [&](Bytes& frame) { write_message(message, frame); });
}

void OtherHost::tell(const Status& own, Micros now) {
  const std::uint64_t asked = heard_ ? heard_->question : 0;
  const bool is_news = !told_ || told_->stance != own.stance ||
                       told_->roster.revision != own.roster.revision || told_->question != own.question ||
                       told_->answers != asked;
  if (!link_.connected() || (!is_news && now - told_at_ < status_interval)) return;
  told_ = own;
  told_->answers = asked;
  told_at_ = now;
  send(*told_, now);
}

}  // namespace grove::journal
