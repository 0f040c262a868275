#pragma once

#include "clients/devices/bacnet/client.h"

namespace grove::bacnet {

// Reads lists of one device's properties, in requests that it can answer.
//
// A request that fails is halved, down to a ReadProperty, so one bad object costs no other its value. Silence
// may be the fault of the request or of the device. It is followed by a *probe* for a property that was
// answered before, and only if that meets silence too is the device given up.
//
// The error of a ReadProperty names no property, so it may be a late copy of any other. That a property is
// unknown is therefore believed only once the device has said so several times.
class PropertyReader {
 public:
  // One for each property, in order. Nothing if the device is silent. It may destroy the reader.
  using Done = std::function<void(std::optional<std::vector<PropertyValue>>)>;

  // Keeps the reference. A probe that has no outcome within `longest_doubt` has met silence: among many dead
  // devices its turn can take minutes.
  PropertyReader(Client& client, Address device, Micros timeout,
                 std::optional<Micros> longest_doubt = std::nullopt);
  PropertyReader(const PropertyReader&) = delete;
  PropertyReader& operator=(const PropertyReader&) = delete;
  ~PropertyReader() { client_.cancel(this, device_); }

  // One list at a time, which is not empty. Reading max_apdu_length also sets the size of later requests.
  void read(std::vector<Property> properties, Done done);
  // The same by ReadProperty alone. Silence then says nothing about sizes, so it suits a device that may be
  // dead.
  void read_singly(std::vector<Property> properties, Done done);
  // For any other request. It ends with the reader.
  void ask(Request request, Client::OnAnswer on_answer);

  const Address& device() const { return device_; }
  std::uint64_t request_count() const { return request_count_; }
  // How many of the first would go into one request.
  std::size_t count_in_request(std::span<const Property> properties) const;

 private:
  struct Job {
    std::vector<Property> properties;
    Done done;
    std::vector<PropertyValue> values;  // Of the first properties.
    std::vector<std::size_t> halves;    // The sizes of the next requests, last first.
    int denials = 0;                    // Of the next property.
    bool is_second_try = false;
    bool doubts_service = false;
  };

  std::span<const Property> unread() const { return std::span(job_.properties).subspan(job_.values.size()); }
  void ask_next();
  void on_values(std::vector<PropertyValue> values);
  void on_failure(std::size_t count, Failure failure);
  void on_denial(Failure failure);
  void give_up_next(Failure failure);
  void probe(std::size_t count);
  void on_ignored(std::size_t count);
  void finish();

  Client& client_;
  const Address device_;
  const Micros timeout_;
  std::size_t message_limit_ = mstp_message_limit;
  std::size_t count_limit_ = SIZE_MAX;
  std::size_t most_answered_ = 1;  // Properties in one request.
  std::optional<Property> witness_;
  // Of those that were read alone: in how many more lists each must be denied before that is believed.
  std::map<std::pair<ObjectId, PropertyId>, int> credit_;
  std::uint64_t request_count_ = 0;
  Job job_;
  const std::optional<Micros> longest_doubt_;
  Agenda::Alarm doubt_ends_;
};

}  // namespace grove::bacnet
