#pragma once

#include <functional>

#include "results/history.h"

namespace grove {

// Fills the gaps of a replica's archive from the other replicas. A replica has gaps when it was sent a
// checkpoint in place of dropped entries, or has lost the file. Messages may be lost or repeated.
// For the thread that moves the view's first round.
class HistoryExchange {
 public:
  static constexpr std::uint32_t every_peer = 0;
  using Send = std::function<void(std::uint32_t peer, Bytes message)>;

  HistoryExchange(History& history, Send send) : history_(history), send_(std::move(send)) {}

  void ask_about_gaps(const View& view) const;
  // Throws MalformedInput.
  void on_message(const View& view, std::uint32_t peer, ByteView message);

 private:
  void answer(const View& view, std::uint32_t peer, ByteReader& in) const;
  void take_answer(const View& view, ByteReader& in);

  History& history_;
  Send send_;
};

}  // namespace grove
