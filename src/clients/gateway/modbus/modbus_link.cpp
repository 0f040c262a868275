#include "clients/gateway/modbus/modbus_link.h"

#include <absl/cleanup/cleanup.h>
#include <modbus.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace grove::gateway {

class ModbusLink::Connection {
 public:
  explicit Connection(const ModbusPoint& point)
      : context_(modbus_new_tcp_pi(point.host.c_str(), std::to_string(point.port).c_str()), close) {
    if (!context_) throw last_error();
    // With no timeout for bytes, this one covers the whole answer, and connecting too.
    modbus_set_response_timeout(context_.get(), timeout.count(), 0);
    modbus_set_byte_timeout(context_.get(), 0, 0);
    if (modbus_connect(context_.get()) != 0)
      throw ModbusError(ModbusError::Kind::unreachable, "it takes no connection");
  }

  std::vector<std::uint16_t> read(const modbus::Block& block) {
    using enum ModbusPoint::Table;
    const ModbusPoint& first = block.first();
    std::vector<std::uint16_t> words(block.words());
    const int count = static_cast<int>(words.size());
    modbus_set_slave(context_.get(), first.unit_id);
    if (first.table >= input) {
      const auto request = first.table == input ? modbus_read_input_registers : modbus_read_registers;
      if (request(context_.get(), first.address, count, words.data()) != count) throw last_error();
    } else {
      std::array<std::uint8_t, modbus::max_block_words> bits{};
      const auto request = first.table == coil ? modbus_read_bits : modbus_read_input_bits;
      if (request(context_.get(), first.address, count, bits.data()) != count) throw last_error();
      std::copy_n(bits.begin(), count, words.begin());
    }
    return words;
  }

 private:
  static void close(modbus_t* context) {
    modbus_close(context);
    modbus_free(context);
  }

  // A serial gateway answers for a dead device with one of the last two exceptions.
  static ModbusError last_error() {
    using enum ModbusError::Kind;
    const int code = errno;
    if (code >= EMBXILFUN && code < EMBXGPATH) return {refused, modbus_strerror(code)};
    const bool is_timeout = code == ETIMEDOUT || code == EMBXGPATH || code == EMBXGTAR;
    return {is_timeout ? timed_out : unreachable, modbus_strerror(code)};
  }

  std::unique_ptr<modbus_t, void (*)(modbus_t*)> context_;
};

ModbusLink::ModbusLink() = default;
ModbusLink::~ModbusLink() = default;

std::vector<std::uint16_t> ModbusLink::read(const modbus::Block& block, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const std::uint64_t ticket = next_ticket_++;
  const auto end_turn = [&] {
    ++serving_;
    turn_ends_ = Clock::time_point::max();
    turn_ended_.notify_all();
  };
  while (serving_ < ticket && !stop.stop_requested()) {
    const std::uint64_t awaited = serving_;
    turn_ended_.wait_until(lock, stop, std::min(turn_ends_, Clock::now() + turn),
                           [&] { return serving_ != awaited; });
    if (Clock::now() >= turn_ends_) end_turn();
  }
  if (stop.stop_requested()) return {};
  turn_ends_ = Clock::now() + turn;
  lock.unlock();
  const absl::Cleanup on_return = [&] {
    lock.lock();
    if (serving_ == ticket) end_turn();
  };
  return exchange(block);
}

std::vector<std::uint16_t> ModbusLink::probe(const modbus::Block& block, const std::stop_token& stop) {
  const std::scoped_lock lock(probe_mutex_);
  return stop.stop_requested() ? std::vector<std::uint16_t>() : exchange(block);
}

// After a timeout the connection is closed, or the late answer would be taken for the next request's.
std::vector<std::uint16_t> ModbusLink::exchange(const modbus::Block& block) {
  std::unique_ptr<Connection> connection;
  const auto swap_with_idle = [&] {
    const std::scoped_lock lock(mutex_);
    std::swap(connection, idle_);
  };
  swap_with_idle();
  while (true) {
    const bool is_new = !connection;
    if (is_new) connection = std::make_unique<Connection>(block.first());
    try {
      std::vector<std::uint16_t> words = connection->read(block);
      swap_with_idle();
      return words;
    } catch (const ModbusError& error) {
      if (error.kind == ModbusError::Kind::refused) swap_with_idle();
      // Devices hang up on a connection that has been idle.
      if (is_new || error.kind != ModbusError::Kind::unreachable) throw;
      connection.reset();
    }
  }
}

}  // namespace grove::gateway
