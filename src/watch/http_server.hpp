// A server of GET requests, on libmicrohttpd.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

struct MHD_Daemon;

namespace kestrel::watch {

struct Request {
  std::string path;
  std::map<std::string, std::string> query;
  std::string host;  // as the client named it
};

struct Response {
  unsigned status = 200;
  std::string body;
  const char* type = "text/plain; charset=utf-8";
};

class HttpServer {
 public:
  // It is called on a thread for each connection, and must not throw.
  using Handler = std::function<Response(const Request&)>;

  // Serves at "HOST:PORT" until it is destroyed. Throws vehicle::InputError.
  HttpServer(const std::string& address, Handler handler);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer() = default;

  [[nodiscard]] std::string url() const;
  [[nodiscard]] Response respond(const Request& request) const;

 private:
  std::string given_;
  std::string bound_;
  Handler handler_;
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;
};

}  // namespace kestrel::watch
