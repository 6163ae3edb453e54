#include "service/flags.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/bytes.h"
#include "base/system.h"

namespace poolkv::service {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FlagsTest : public testing::Test {
 protected:
  FlagsTest() {
    flags_.allow_config_file(given_path_);
    flags_.add_folder("--data-dir", dir_, "a folder").required();
    flags_.add("--zone", zone_, "a text");
    flags_.add("WORD", word_, "a text that is known by its position");
    flags_.add("--fresh", fresh_, "an order").for_one_start();
    flags_.add_size("--pool", pool_, "a size");
    flags_.add("--replicas", replicas_, "a number", 1, 4);
    flags_.add("--masters", masters_, "a list");
    flags_.add("--insecure", insecure_, "a switch");
  }
  ~FlagsTest() override { std::remove(path_.c_str()); }

  // What it printed as an error.
  std::string parse(std::vector<std::string> arguments, const std::string& toml = "") {
    std::ofstream(path_) << toml;
    arguments.insert(arguments.begin(), {"--config", path_});
    testing::internal::CaptureStderr();
    const std::optional<int> status = flags_.parse(arguments);
    std::string said = testing::internal::GetCapturedStderr();
    EXPECT_EQ(status, said.empty() ? std::nullopt : std::optional(kExitUsage));
    return said;
  }

  std::string path_ = testing::TempDir() + "poolkv-" + std::to_string(entropy()) + ".toml";
  Flags flags_{"program", "Does things."};
  std::string given_path_;
  std::string dir_;
  std::string zone_ = "default";
  std::string word_;
  bool fresh_ = false;
  uint64_t pool_ = 0;
  uint8_t replicas_ = 2;
  std::vector<std::string> masters_;
  bool insecure_ = false;
};

TEST_F(FlagsTest, TheCommandLineWinsOverTheFile) {
  EXPECT_EQ(parse({"--masters", "a:1,b:2", "--replicas=3"}, R"(
    data_dir = "/data"
    pool = "1.5GiB"
    replicas = 1
    masters = ["c:3"]
    insecure = true)"),
            "");
  EXPECT_EQ(dir_, "/data");
  EXPECT_EQ(pool_, 1536 * kMiB);
  EXPECT_EQ(replicas_, 3);
  EXPECT_THAT(masters_, ElementsAre("a:1", "b:2"));
  EXPECT_TRUE(insecure_);
}

TEST_F(FlagsTest, EveryMistakeIsNamed) {
  EXPECT_THAT(parse({}), HasSubstr("--data-dir is required"));
  EXPECT_THAT(parse({"--pol=1"}), HasSubstr("--pol"));
  EXPECT_THAT(parse({"--data-dir=d", "--pool=lots"}), HasSubstr("--pool: 'lots' is not a size"));
  EXPECT_THAT(parse({"--data-dir=d", "--replicas=258"}), HasSubstr("from 1 to 4"));
  EXPECT_THAT(parse({}, "pol = 1"), HasSubstr("unknown key 'pol'"));
  EXPECT_THAT(parse({}, "\npool = 1GiB"), HasSubstr(path_ + ":2: "));
  EXPECT_THAT(parse({}, "[owner]\npool = 1"), HasSubstr("'owner' must be"));
}

TEST_F(FlagsTest, AnEmptyValueLeavesTheNextWordAlone) {
  EXPECT_EQ(parse({"--data-dir=d=", "--zone=", "--insecure", "--zone=", "word"}, "zone = 'z'"), "");
  EXPECT_EQ(dir_, "d=");
  EXPECT_EQ(zone_, "");
  EXPECT_EQ(word_, "word");
  EXPECT_TRUE(insecure_);
}

TEST_F(FlagsTest, AMissingValueIsRefused) {
  EXPECT_THAT(parse({"--data-dir=d", "--zone", "--insecure"}),
              HasSubstr("--zone: it has no value"));
  EXPECT_THAT(parse({"--data-dir=d", "--zone", "--pool=1GiB"}), HasSubstr("has no value"));
  EXPECT_THAT(parse({"--data-dir=d", "--zone", "--", "word"}), HasSubstr("has no value"));
  EXPECT_THAT(parse({"--data-dir=d", "--insecure="}), HasSubstr("neither true nor false"));
  EXPECT_THAT(parse({"--data-dir=", "--insecure"}), HasSubstr("--data-dir is required"));
}

TEST_F(FlagsTest, AValueMayLookLikeAFlag) {
  EXPECT_EQ(parse({"--data-dir", "--other=", "--zone=--insecure", "--", "--pool="}), "");
  EXPECT_EQ(dir_, "--other=");
  EXPECT_EQ(zone_, "--insecure");
  EXPECT_EQ(word_, "--pool=");
}

TEST_F(FlagsTest, WhatCannotBeMeantIsRefused) {
  EXPECT_THAT(parse({}, "data_dir = ['a', 'b']"), HasSubstr("'data-dir' takes one value"));
  EXPECT_THAT(parse({}, "zone = []"), HasSubstr("'zone' takes one value"));
  EXPECT_THAT(parse({}, "data_dir = 'a'\ndata-dir = 'b'"), HasSubstr("given twice"));
  EXPECT_THAT(parse({}, "data_dir = false"), HasSubstr("is no switch"));
  EXPECT_THAT(parse({}, "data_dir = '/a,/b'"), HasSubstr("give one folder"));
  EXPECT_THAT(parse({}, "data_dir = '~/a'"), HasSubstr("give one folder"));
  EXPECT_THAT(parse({}, "data_dir = 'a'\npool = 256"), HasSubstr("has no unit"));
  EXPECT_THAT(parse({}, "data_dir = 'a'\nfresh = true"), HasSubstr("at every start"));
  EXPECT_EQ(parse({"--fresh"}, "data_dir = ['a']\nfresh = false\npool = '256B'"), "");
}

TEST(Units, TakeOnlyWhatMakesSense) {
  EXPECT_EQ(*parse_size("64GB"), 64'000'000'000);
  EXPECT_EQ(*parse_size("4096"), 4096);
  for (const char* text : {"16MiB", "16 MiB", "16Mi"}) {
    EXPECT_EQ(*parse_size(text), 16 * kMiB) << text;
  }
  EXPECT_EQ(*parse_duration("1.5s"), 1500ms);
  for (const char* text : {"", "MiB", "-1", "nan", "inf", "1e30", "1 ", "1 2MiB", "1M", "1MiBs"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  EXPECT_EQ(format_size(256 * kMiB), "256MiB");
}

}  // namespace
}  // namespace poolkv::service
