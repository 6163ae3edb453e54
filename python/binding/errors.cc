#include "binding/errors.h"

namespace poolkv::python {
namespace {

const char* class_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kRetry:
      return "Retry";
    case ErrorCode::kRefused:
      return "Refused";
    case ErrorCode::kOutcomeUnknown:
      return "OutcomeUnknown";
    case ErrorCode::kInvalidArgument:
      return "InvalidArgument";
    case ErrorCode::kSystem:
      return "SystemFailure";
  }
  return "Error";
}

}  // namespace

nb::object to_exception(const Error& error) {
  // A message may quote a path, which need not be UTF-8.
  const nb::bytes message(error.message.data(), error.message.size());
  const nb::object type = nb::module_::import_("poolkv.errors").attr(class_name(error.code));
  return type(message.attr("decode")("utf-8", "replace"));
}

void raise(nb::handle exception) {
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

void raise_invalid(std::string message) {
  raise(to_exception({ErrorCode::kInvalidArgument, std::move(message)}));
}

}  // namespace poolkv::python
