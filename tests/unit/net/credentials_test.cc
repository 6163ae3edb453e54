#include "net/tls/credentials.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/system.h"

namespace poolkv::net {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() {
    EXPECT_TRUE(issue_credentials(folder_ / "old", 10));
    EXPECT_TRUE(issue_credentials(folder_ / "new", 1000));
    credentials_ = *Credentials::load(in_use_);
  }
  ~CredentialsTest() override { fs::remove_all(folder_); }

  void copy_new(const char* name) {
    fs::copy_file(folder_ / "new/owner" / name, in_use_ / name,
                  fs::copy_options::overwrite_existing);
  }
  void trust_both() {
    std::ofstream(in_use_ / "ca.pem", std::ios::app)
        << std::ifstream(folder_ / "new/owner/ca.pem").rdbuf();
  }
  void take_changes() {
    EXPECT_FALSE(*credentials_.renew());
    EXPECT_TRUE(*credentials_.renew());
    EXPECT_FALSE(*credentials_.renew());
  }

  const fs::path folder_ = testing::TempDir() + "poolkv-renewal-" + std::to_string(entropy());
  const fs::path in_use_ = folder_ / "old/owner";
  Credentials credentials_;
};

TEST_F(CredentialsTest, FilesThatChangeOneByOneAreNoErrorAndReachEveryCopy) {
  const Credentials copy = credentials_;
  const protocol::CredentialsStatus before = copy.status();
  for (const char* name : {"cert.pem", "key.pem"}) {
    copy_new(name);
    EXPECT_FALSE(*credentials_.renew());
    EXPECT_EQ(copy.status(), before);
  }
  copy_new("ca.pem");
  take_changes();
  EXPECT_GT(copy.status().ends_at, before.ends_at);
}

TEST_F(CredentialsTest, OnlyADroppedAuthorityEndsLinksAndOnlyEarlierOnes) {
  const Admission earlier(credentials_);
  trust_both();
  take_changes();
  copy_new("cert.pem");
  copy_new("key.pem");
  take_changes();
  EXPECT_FALSE(earlier.has_lapsed(Clock::now() + 24h));

  copy_new("ca.pem");
  take_changes();
  EXPECT_TRUE(earlier.has_lapsed(Clock::now() + 10s));
  EXPECT_FALSE(Admission(credentials_).has_lapsed(Clock::now() + 24h));
}

TEST_F(CredentialsTest, AreDueForAFifthOfTheirLifeAndAMonthAtMost) {
  constexpr int64_t kDay = int64_t{24} * 3600;
  const protocol::CredentialsStatus brief = credentials_.status();  // With two days before today.
  EXPECT_NEAR(brief.ends_at - brief.due_at, 12.0 * kDay / 5, 2);
  const protocol::CredentialsStatus lasting = Credentials::load(folder_ / "new/owner")->status();
  EXPECT_EQ(lasting.ends_at - lasting.due_at, 30 * kDay);
}

}  // namespace
}  // namespace poolkv::net
