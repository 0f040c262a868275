#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "results/history.h"

namespace grove {

// Fills the gaps of a replica's archive from the other replicas. A replica has gaps when it was sent a
// checkpoint in place of dropped entries, or has lost the file. Messages may be lost or repeated.
// For the thread that moves the view's first round.
class HistoryExchange {
 public:
  static constexpr std::uint32_t every_peer = 0;
  using Send = std::function<void(std::uint32_t peer, Bytes message)>;

  HistoryExchange(History& history, std::size_t peer_count, Send send)
      : history_(history), peer_count_(peer_count), send_(std::move(send)) {}

  void ask_about_gaps(const View& view) const;
  // Throws MalformedInput.
  void on_message(const View& view, std::uint32_t peer, ByteView message);
  // For any thread. Whether another replica may still have what the archive lacks.
  bool has_hope() const { return has_hope_; }
  void renew_hope();

 private:
  void answer(const View& view, std::uint32_t peer, ByteReader& in) const;
  void take_answer(const View& view, std::uint32_t peer, ByteReader& in);

  History& history_;
  std::size_t peer_count_;
  Send send_;
  std::multiset<std::uint32_t> refusals_;  // By peer, since the last answer that had something.
  std::atomic<bool> has_hope_ = peer_count_ > 0;
};

}  // namespace grove
