// Sends one value for each of the given sensors, in the round that the clock is in, and prints the verdicts.
//
//   send-readings run f1-t.0=21.5 f1-t.1=21.75

#include <grove/client.h>

#include <iostream>

using namespace std::chrono_literals;

namespace {

void send(const char* directory, const std::vector<std::string>& sensors,
          const std::vector<std::string>& values) {
  grove::Client client(directory);
  grove::FeedOptions options;
  options.on_verdict = [&](grove::Round round, std::size_t sensor, grove::Verdict verdict) {
    std::cout << round << ',' << sensors[sensor] << ',' << grove::to_string(verdict) << '\n';
  };
  grove::Feed feed(client, sensors, options);
  if (!client.run_until([&] { return feed.attached(); }, 30s)) {
    throw std::runtime_error("the collector did not answer. " + feed.connection_problem());
  }

  const grove::Round round = feed.round_at(std::chrono::system_clock::now()).value_or(0);
  for (std::size_t sensor = 0; sensor < sensors.size(); ++sensor) feed.add(round, sensor, values[sensor]);

  feed.say_goodbye();
  client.run_until([&] { return feed.stopped(); });
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (argc < 3) throw std::runtime_error("usage: send-readings DIR SENSOR=VALUE ...");
    std::vector<std::string> sensors;
    std::vector<std::string> values;
    for (const std::string_view argument : std::span(argv + 2, argv + argc)) {
      const std::size_t equals = argument.rfind('=');
      sensors.emplace_back(argument.substr(0, equals));
      values.emplace_back(argument.substr(equals + 1));
    }
    send(argv[1], sensors, values);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
  return 0;
}
