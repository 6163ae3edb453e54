// What comes to a daemon's HTTP port.
#include "input.h"
#include "service/http_server.h"

namespace poolkv::fuzz {

void run(Input& input) {
  const std::string start = input.byte() % 2 == 0 ? "GET /metrics HTTP/1.1\r\n" : "";
  const std::string request = start + std::string(as_text(input.take(SIZE_MAX)));
  const service::HttpRoutes routes = {{"/metrics", [] { return service::HttpResponse{}; }}};
  service::answer_http(request, routes);
  POOLKV_CHECK(service::answer_http(request + "\r\n\r\n", routes).has_value());
}

}  // namespace poolkv::fuzz
