#include <gmock/gmock.h>

#include "service/http_server.h"

namespace poolkv::service {
namespace {

using testing::EndsWith;
using testing::StartsWith;

std::string answer(const std::string& request) {
  const HttpRoutes routes = {{"/page", [] { return HttpResponse{200, "body"}; }}};
  return answer_http(request, routes).value_or("waits");
}

TEST(Http, AnswersOnlyWholeReads) {
  EXPECT_THAT(answer("GET /page?x=1 HTTP/1.1\r\nHost: h\r\n\r\n"), EndsWith("\r\n\r\nbody"));
  EXPECT_THAT(answer("HEAD /page HTTP/1.0\r\n\r\n"), EndsWith("\r\n\r\n"));
  EXPECT_EQ(answer("GET /page HTTP/1.1\r\nHo"), "waits");
  EXPECT_THAT(answer("GET /other HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 404"));
  EXPECT_THAT(answer("POST /page HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(answer("nonsense\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(answer("GET /" + std::string(10'000, 'a')), StartsWith("HTTP/1.1 400"));
}

}  // namespace
}  // namespace poolkv::service
