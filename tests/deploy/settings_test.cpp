#include "io/deploy/settings.h"

#include <gmock/gmock.h>

#include "base/errors.h"
#include "io/deploy/files.h"
#include "support/temporary_folder.h"

namespace grove {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

const Peer neighbour{Peer::Role::replica, "2"};

RelaySettings example(const fs::path& folder) {
  return {"f1",
          {{folder / "authority.pem", folder / "certificate.pem", "/etc/keys/f1.pem"},
           {{"0.0.0.0", 7400}},
           {{neighbour, {"198.18.0.1", 7401, "/run/netns/dial"}}}},
          {3, {{collector_node, neighbour, 0.1}}, {{5, "bus", 10, 24}}}};
}

TEST(Settings, AFolderWorksWhereverItIsCopied) {
  const TemporaryFolder root;
  const RelaySettings written = example(root.path() / "made");
  write_settings(root.path() / "made/settings.json", written);
  fs::rename(root.path() / "made", root.path() / "moved");

  const RelaySettings read = read_relay_settings(root.path() / "moved/settings.json");
  EXPECT_EQ(read.network.credentials.certificate, root.path() / "moved/certificate.pem");
  EXPECT_EQ(read.network.credentials.key, "/etc/keys/f1.pem");
  EXPECT_EQ(read.network.peers.at(neighbour).network_namespace, "/run/netns/dial");
  EXPECT_EQ(read.network.listen.at(0).port, 7400);
  EXPECT_EQ(read.config.neighbours, written.config.neighbours);
  EXPECT_EQ(read.config.segments.at(0).sensor_count, 24);
}

TEST(Settings, WritingSaysWhetherAnythingChanged) {
  const TemporaryFolder root;
  const fs::path file = root.path() / "settings.json";
  RelaySettings settings = example(root.path());
  EXPECT_TRUE(write_settings(file, settings));
  EXPECT_FALSE(write_settings(file, settings));
  settings.config.neighbours[0].mbps = 1;
  EXPECT_TRUE(write_settings(file, settings));
  EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST(Settings, ABadFileIsNamedWithItsCause) {
  const TemporaryFolder root;
  const fs::path file = root.path() / "settings.json";
  const auto read = [&] { read_relay_settings(file); };
  EXPECT_THAT(read, ThrowsMessage<UserError>(HasSubstr("settings.json: No such file")));
  replace_file(file, R"({"format": 2})");
  EXPECT_THAT(read, ThrowsMessage<UserError>(HasSubstr("has format 2")));
  replace_file(file, R"({"format": 1, "na)");
  EXPECT_THAT(read, ThrowsMessage<UserError>(HasSubstr("settings.json is damaged")));
}

TEST(FileNames, ANameStaysInsideItsFolder) {
  EXPECT_EQ(file_name_for("b01-f2.x_y"), "b01-f2.x_y");
  EXPECT_EQ(file_name_for(".."), "%2E.");
  EXPECT_EQ(file_name_for("a/b c%é"), "a%2Fb%20c%25%C3%A9");
}

}  // namespace
}  // namespace grove
