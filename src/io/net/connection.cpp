#include "io/net/connection.h"

#include <cerrno>
#include <cstring>

#include "io/keys/identity.h"
#include "io/net/socket_gauges.h"

namespace grove {
namespace {

constexpr std::size_t max_read_bytes = std::size_t{128} << 10;
constexpr std::size_t max_write_bytes = std::size_t{128} << 10;
constexpr std::size_t one_packet_bytes = 1448;
// Gathering ends early at this, so it never slows a fast link.
constexpr std::size_t max_gathered_bytes = std::size_t{60} << 10;
constexpr Micros resolver_check_period = 2 * millisecond;

// Left uninitialized, so that only the pages in use are resident.
struct ReadBuffers {
  std::uint8_t ciphertext[max_read_bytes];
  std::uint8_t plaintext[max_read_bytes + TlsSession::max_record_bytes];
};

ReadBuffers& read_buffers() {
  thread_local const auto buffers = std::make_unique_for_overwrite<ReadBuffers>();
  return *buffers;
}

}  // namespace

Connection::Connection(ConnectionId id, EventLoop& loop, Owner& owner, const TransportLimits& limits,
                       TlsContext context)
    : id_(id),
      loop_(loop),
      owner_(owner),
      limits_(limits),
      context_(std::move(context)),
      timer_(loop, [this] { on_timer(); }) {}

void Connection::dial(const Peer& peer, std::shared_ptr<KnownAddresses> addresses) {
  dialled_ = true;
  peer_ = peer;
  if (!addresses) return fail_soon("its address is not in the settings");
  addresses->refresh();
  destination_ = std::make_unique<Destination>(Destination{std::move(addresses), std::nullopt});
  connect_if_resolved();
}

void Connection::accept(Descriptor socket) {
  socket_ = std::move(socket);
  stage_ = Stage::shaking_hands;
  loop_.watch(socket_.get(), EPOLLIN, *this);
  timer_.set(started_ + limits_.max_handshake_time);
  // Its first message is usually here, and answered() must say so before the next newcomer needs room.
  on_ready(EPOLLIN);
}

void Connection::connect_if_resolved() {
  auto& [addresses, chosen] = *destination_;
  try {
    chosen = addresses->choose(EventLoop::now() - started_, limits_.dial_patience);
    if (!chosen) return timer_.set(EventLoop::now() + resolver_check_period);
    socket_ = start_connecting(*chosen, addresses->endpoint().network_namespace);
  } catch (const UserError& error) {
    return fail_soon(error.what());
  }
  stage_ = Stage::connecting;
  want_to_write(true);
  note_progress();
}

void Connection::finish_connecting() {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error != 0) return fail_soon(std::strerror(error));
  stage_ = Stage::shaking_hands;
  ByteView nothing;
  shake_hands(nothing);
}

void Connection::note_progress() {
  if (!dialled_) return;
  timer_.set(std::min(EventLoop::now() + limits_.dial_patience, started_ + limits_.max_handshake_time));
}

void Connection::on_timer() {
  if (stage_ == Stage::resolving) return connect_if_resolved();
  if (stage_ == Stage::open) return on_ready(EPOLLIN);
  std::string reason = stage_ == Stage::failed ? failure_ : "timed out";
  if (destination_ && destination_->chosen)
    reason = destination_->addresses->explain(reason, *destination_->chosen);
  owner_.on_failed(*this, reason);
}

void Connection::on_ready(std::uint32_t epoll_events) {
  try {
    if (stage_ == Stage::connecting) return finish_connecting();
    if ((epoll_events & EPOLLOUT) != 0) flush();
    if ((epoll_events & ~EPOLLOUT) != 0 && stage_ < Stage::failed) receive();
  } catch (const TlsFailure& failure) {
    // The alert tells the peer's operator why.
    ::send(socket_.get(), ciphertext_.bytes().data(), ciphertext_.size(), MSG_NOSIGNAL);
    fail_soon(failure.what());
  }
}

void Connection::receive() {
  ReadBuffers& buffers = read_buffers();
  const auto [size, waited] = receive_stamped(socket_, buffers.ciphertext);
  if (size < 0 && errno == EAGAIN) {
    if (stage_ == Stage::open) await_rest_of_record(/*may_gather=*/false);
    return;
  }
  if (size <= 0) return fail_soon(size == 0 ? "closed by the peer" : std::strerror(errno));

  ByteView input(buffers.ciphertext, static_cast<std::size_t>(size));
  if (stage_ == Stage::shaking_hands) shake_hands(input);
  if (stage_ != Stage::open || input.empty()) return;
  const ByteView plaintext = session_->decrypt(input, buffers.plaintext, ciphertext_.tail());
  ciphertext_.consume(0);
  const bool has_gathered = gathering_until_ != never;
  // Gathering is a wait by choice.
  const Micros lag =
      has_gathered ? std::clamp<Micros>(EventLoop::now() - gathering_until_, 0, waited) : waited;
  // On a link that brings no whole record in that time, gathering again would only add wake-ups.
  await_rest_of_record(/*may_gather=*/!has_gathered || !plaintext.empty());
  if (!plaintext.empty()) owner_.on_plaintext(*this, plaintext, lag);
}

// On a slow link each packet of a long record would otherwise wake the process for nothing.
void Connection::await_rest_of_record(bool may_gather) {
  const std::size_t rest = session_->awaited_bytes();
  const bool is_long = rest > one_packet_bytes;
  const Micros time = is_long && may_gather ? owner_.gathering_time() : 0;
  gathering_until_ = time > 0 ? EventLoop::now() + time : never;
  timer_.set(gathering_until_);
  const std::size_t mark = time > 0 ? max_gathered_bytes : is_long ? rest : 1;
  if (std::exchange(low_water_bytes_, mark) != mark) set_low_water_mark(socket_, mark);
}

void Connection::shake_hands(ByteView& input) {
  if (!session_)
    session_.emplace(context_, dialled_ ? TlsSession::Side::dialler : TlsSession::Side::listener);
  const std::size_t offered = input.size();
  std::optional<Peer> proven = session_->shake_hands(input, ciphertext_.tail());
  answered_ = answered_ || !ciphertext_.empty();
  if (!proven) {
    handshake_bytes_ += offered;
    if (handshake_bytes_ > limits_.max_handshake_bytes) throw TlsFailure("the handshake is too long");
    note_progress();
    return flush();
  }
  if (dialled_ && *proven != peer_) return fail_soon("its address is answered by " + describe(*proven));
  if (fail_if_shut_out(*proven)) return;
  peer_ = std::move(*proven);
  stage_ = Stage::open;
  authenticated_ = true;
  destination_.reset();
  stamp_arrivals(socket_);
  timer_.set(never);
  // A dialler's last handshake message waits for the owner's flush, and shares a packet with its first bytes.
  owner_.on_authenticated(*this);
}

bool Connection::fail_if_shut_out(const Peer& proven) {
  if (!session_->is_peer_trusted_by(owner_.newest_context())) {
    fail_soon(describe(proven) + " has a key from an authority that was replaced: give it its new folder");
    return true;
  }
  if (!owner_.is_shut_out(proven, session_->peer_key_generation())) return false;
  fail_soon(describe(proven) + " has a key from before that name was retired: give it its new folder");
  return true;
}

void Connection::check_key_again() {
  if (stage_ == Stage::open) fail_if_shut_out(peer_);
}

bool Connection::queue(ByteView plaintext) {
  if (stage_ >= Stage::failed) return false;
  if (plaintext_.size() > limits_.max_unsent_bytes) {
    fail_soon("it does not read what it is sent");
    return false;
  }
  ByteWriter(plaintext_.tail()).raw(plaintext);
  return !std::exchange(awaits_flush_, true);
}

Transit Connection::transit() const {
  Transit transit = transit_of(socket_);
  transit.undelivered_bytes += plaintext_.size() + ciphertext_.size();
  return transit;
}

bool Connection::encrypt_more() {
  if (stage_ != Stage::open || plaintext_.empty()) return false;
  const ByteView piece = plaintext_.bytes().first(std::min(plaintext_.size(), max_write_bytes));
  try {
    if (bytes_under_key_ >= limits_.max_bytes_per_key) {
      session_->change_key();
      bytes_under_key_ = 0;
    }
    session_->encrypt(piece, ciphertext_.tail());
  } catch (const TlsFailure& failure) {
    fail_soon(failure.what());
    return false;
  }
  bytes_under_key_ += piece.size();
  plaintext_.consume(piece.size());
  return true;
}

void Connection::flush() {
  awaits_flush_ = false;
  if (stage_ != Stage::shaking_hands && stage_ != Stage::open) return;
  do {
    if (ciphertext_.size() < TlsSession::max_record_bytes) encrypt_more();
    if (ciphertext_.empty()) break;
    const ssize_t sent = ::send(socket_.get(), ciphertext_.bytes().data(), ciphertext_.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN) break;
    // Reading finds a broken socket, once it has delivered the peer's last words.
    ciphertext_.consume(sent < 0 ? ciphertext_.size() : static_cast<std::size_t>(sent));
  } while (ciphertext_.empty() && !plaintext_.empty());
  if (stage_ != Stage::failed) want_to_write(!ciphertext_.empty());
}

void Connection::want_to_write(bool wanted) {
  if (std::exchange(wants_to_write_, wanted) == wanted) return;
  loop_.watch(socket_.get(), wanted ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
}

void Connection::fail_soon(std::string reason) {
  if (stage_ >= Stage::failed) return;
  stage_ = Stage::failed;
  failure_ = std::move(reason);
  loop_.unwatch(socket_.get());
  timer_.set(0);
}

void Connection::close() {
  // An owner may give up on a dead address before the dial does.
  if (destination_ && destination_->chosen) destination_->addresses->note_failure(*destination_->chosen);
  destination_.reset();
  stage_ = Stage::closed;
  timer_.set(never);
  loop_.unwatch(socket_.get());
  socket_ = {};
}

}  // namespace grove
