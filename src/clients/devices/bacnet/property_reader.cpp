#include "clients/devices/bacnet/property_reader.h"

#include "base/assert.h"

namespace grove::bacnet {
namespace {

constexpr int denials_in_list = 3;
// As long as a copy may stay in the network.
constexpr int credit_of_answer = 48;

}  // namespace

PropertyReader::PropertyReader(Client& client, Address device, Micros timeout,
                               std::optional<Micros> longest_doubt)
    : client_(client),
      device_(std::move(device)),
      timeout_(timeout),
      longest_doubt_(longest_doubt),
      doubt_ends_(client.agenda(), [this] {
        client_.cancel(this, device_);
        std::exchange(job_, {}).done(std::nullopt);
      }) {}

void PropertyReader::read(std::vector<Property> properties, Done done) {
  GROVE_ASSERT(!job_.done && !properties.empty());
  job_.properties = std::move(properties);
  job_.done = std::move(done);
  ask_next();
}

void PropertyReader::read_singly(std::vector<Property> properties, Done done) {
  job_.halves.assign(properties.size(), 1);
  read(std::move(properties), std::move(done));
}

void PropertyReader::ask(Request request, Client::OnAnswer on_answer) {
  ++request_count_;
  client_.ask(this, device_, std::move(request), timeout_, std::move(on_answer));
}

std::size_t PropertyReader::count_in_request(std::span<const Property> properties) const {
  return std::min(count_that_fits(properties, message_limit_), count_limit_);
}

void PropertyReader::ask_next() {
  if (unread().empty()) return finish();
  std::size_t count = count_in_request(unread());
  if (!job_.halves.empty()) {
    count = std::min(count, job_.halves.back());
    job_.halves.pop_back();
  }
  ask(read_request(unread().first(count)), [this, count](Answer answer) {
    if (answer.failure == Failure{}) return probe(count);
    job_.is_second_try = false;
    answer.failure ? on_failure(count, *answer.failure) : on_values(std::move(answer.values));
    ask_next();
  });
}

void PropertyReader::on_values(std::vector<PropertyValue> values) {
  most_answered_ = std::max(most_answered_, values.size());
  if (!witness_) witness_ = unread().front();
  if (values.size() == 1) credit_[{unread().front().object, unread().front().id}] = credit_of_answer;
  job_.denials = 0;
  for (PropertyValue& value : values) {
    const auto* const number = std::get_if<std::uint64_t>(&value.datum);
    if (value.property.id == PropertyId::max_apdu_length && number != nullptr) {
      // The way to a device may be narrower than the device.
      const std::size_t widest = device_.network == 0 ? ip_message_limit : mstp_message_limit;
      message_limit_ = std::clamp<std::size_t>(*number, smallest_message_limit, widest);
    }
    job_.values.push_back(std::move(value));
  }
}

void PropertyReader::on_failure(std::size_t count, Failure failure) {
  if (count == 1) return failure.is_unknown_property() ? on_denial(failure) : give_up_next(failure);
  if (failure.is_unknown_service()) count_limit_ = 1;
  if (failure.is_about_size() || (failure == Failure{} && count > most_answered_))
    count_limit_ = count - count / 2;
  job_.halves.insert(job_.halves.end(), {count - count / 2, count / 2});
  job_.doubts_service |= !failure.is_unknown_object();
}

void PropertyReader::on_denial(Failure failure) {
  const std::pair property{unread().front().object, unread().front().id};
  const auto known = credit_.find(property);
  const bool is_news = known == credit_.end() || known->second > 0;
  if (is_news && ++job_.denials < denials_in_list) return job_.halves.push_back(1);
  int& credit = credit_[property];
  give_up_next(credit > 0 ? Failure{Failure::Kind::doubted_lack} : failure);
  credit = std::max(credit - 1, 0);
}

// Silence would cost as many timeouts again for each other property of the object.
void PropertyReader::give_up_next(Failure failure) {
  job_.denials = 0;
  const ObjectId object = unread().front().object;
  const bool is_mute = failure == Failure{} && object.type != ObjectId::device_type;
  do {
    job_.values.push_back({unread().front(), {}, failure, client_.now()});
  } while (is_mute && !unread().empty() && unread().front().object == object);
}

void PropertyReader::probe(std::size_t count) {
  const Property witness = witness_.value_or(job_.properties.back());
  if (longest_doubt_) doubt_ends_.set(client_.now() + *longest_doubt_);
  ask(read_request({&witness, 1}), [this, count](const Answer& answer) {
    doubt_ends_.set(never);
    if (answer.failure == Failure{}) return std::exchange(job_, {}).done(std::nullopt);
    on_ignored(count);
    ask_next();
  });
}

// Datagrams get lost, so a request of a size that has been answered is tried once more as it is.
void PropertyReader::on_ignored(std::size_t count) {
  job_.is_second_try = !job_.is_second_try && count <= most_answered_;
  job_.is_second_try ? job_.halves.push_back(count) : on_failure(count, {});
}

void PropertyReader::finish() {
  // Devices refuse ReadPropertyMultiple in many other words than the standard's.
  const bool has_value = std::ranges::any_of(job_.values, [](const auto& value) { return !value.failure; });
  if (job_.doubts_service && has_value && most_answered_ == 1) count_limit_ = 1;
  Job job = std::exchange(job_, {});
  job.done(std::move(job.values));
}

}  // namespace grove::bacnet
