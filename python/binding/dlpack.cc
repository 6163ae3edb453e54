#include "binding/dlpack.h"

#include <nanobind/ndarray.h>

#include <algorithm>
#include <array>
#include <optional>

namespace poolkv::python {
namespace {

using namespace nb::literals;
using Tensor = nb::dlpack::dltensor;

// DLManagedTensorVersioned, which nanobind keeps to itself. Debian's dlpack.h predates it.
struct VersionedTensor {
  uint32_t major;
  uint32_t minor;
  void* context;
  void (*deleter)(VersionedTensor*);
  uint64_t flags;
  Tensor tensor;
};

constexpr uint64_t kReadOnly = 1;
constexpr uint64_t kIsCopied = 2;
constexpr uint64_t kSubByteTypeIsPadded = 4;

// The CPU's memory, also where CUDA or ROCm has pinned it.
constexpr std::array kHostDevices = {nb::device::cpu::value, nb::device::cuda_host::value,
                                     nb::device::rocm_host::value};

struct Export {
  const Tensor* tensor;
  uint64_t flags = 0;
  bool knows_packing = false;  // Before DLPack 1.1, some padded a 4-bit type and some packed it.
};

Error unusable(std::string why) {
  return {ErrorCode::kInvalidArgument, std::move(why)};
}

bool says(nb::handle object, const char* question) {
  return nb::hasattr(object, question) && nb::bool_(object.attr(question)());
}

// The capsule is left unconsumed, so that it calls the tensor's deleter when it goes.
nb::object capsule_of(nb::handle object) {
  // PyTorch exports a tensor that needs gradients only once it is detached, which copies nothing.
  const bool needs_gradients = nb::getattr(object, "requires_grad", nb::none()).is(nb::bool_(true));
  const nb::object plain = needs_gradients ? object.attr("detach")() : nb::borrow(object);
  try {
    return plain.attr("__dlpack__")("max_version"_a = nb::make_tuple(1, 1));
  } catch (const nb::python_error& error) {
    if (!error.matches(PyExc_TypeError)) {
      throw;
    }
  }
  return plain.attr("__dlpack__")();
}

Result<Export> export_from(nb::handle object, Loans& loans) {
  // PyTorch keeps these as flags beside the bytes, and DLPack drops them.
  if (says(object, "is_neg") || says(object, "is_conj")) {
    return unusable("is lazily negated or conjugated; use resolve_neg() or resolve_conj()");
  }
  nb::object capsule;
  try {
    capsule = capsule_of(object);
  } catch (const nb::python_error& error) {
    if (!error.matches(PyExc_Exception)) {
      throw;
    }
    return unusable(std::string("cannot lend its memory: ") + nb::str(error.value()).c_str());
  }
  loans.push_back(std::make_shared<nb::object>(capsule));
  if (PyCapsule_IsValid(capsule.ptr(), "dltensor") != 0) {
    return Export{static_cast<const Tensor*>(PyCapsule_GetPointer(capsule.ptr(), "dltensor"))};
  }
  if (PyCapsule_IsValid(capsule.ptr(), "dltensor_versioned") != 0) {
    const auto* versioned = static_cast<const VersionedTensor*>(
        PyCapsule_GetPointer(capsule.ptr(), "dltensor_versioned"));
    if (versioned->major == 1) {
      return Export{&versioned->tensor, versioned->flags, versioned->minor >= 1};
    }
  }
  return unusable("gave no tensor of DLPack 0 or 1");
}

// Empty unless the elements lie in row-major order without gaps.
std::optional<uint64_t> count_elements(const Tensor& tensor) {
  const std::span shape(tensor.shape, std::max(tensor.ndim, 0));
  if (std::ranges::count(shape, 0) > 0) {
    return 0;
  }
  int64_t count = 1;
  for (size_t axis = shape.size(); axis-- > 0;) {
    const bool follows =
        tensor.strides == nullptr || shape[axis] == 1 || tensor.strides[axis] == count;
    if (!follows || shape[axis] < 0 || __builtin_mul_overflow(count, shape[axis], &count)) {
      return std::nullopt;
    }
  }
  return count;
}

Result<size_t> size_in_bytes(const Export& exported) {
  const nb::dlpack::dtype dtype = exported.tensor->dtype;
  uint64_t bits = uint64_t{dtype.bits} * dtype.lanes;
  const bool is_padded = (exported.flags & kSubByteTypeIsPadded) != 0 && dtype.bits % 8 != 0;
  if (bits == 0 || (is_padded && dtype.lanes > 1) || (bits % 8 != 0 && !exported.knows_packing)) {
    return unusable("does not say how its elements are packed; view it as bytes");
  }
  if (is_padded) {
    bits = (bits + 7) / 8 * 8;
  }
  const std::optional<uint64_t> elements = count_elements(*exported.tensor);
  if (!elements || __builtin_mul_overflow(bits, *elements, &bits)) {
    return unusable("is not contiguous");
  }
  return bits / 8 + (bits % 8 != 0 ? 1 : 0);
}

}  // namespace

Result<MutableByteSpan> borrow_by_dlpack(nb::handle object, bool for_writing, Loans& loans) {
  const Result<Export> exported = export_from(object, loans);
  if (!exported) {
    return exported.error();
  }
  const Tensor& tensor = *exported->tensor;
  if (std::ranges::count(kHostDevices, tensor.device.device_type) == 0) {
    return unusable("is on another device");
  }
  if (for_writing && (exported->flags & (kReadOnly | kIsCopied)) != 0) {
    return unusable("is read-only, or lends only a copy of itself");
  }
  const Result<size_t> size = size_in_bytes(*exported);
  if (!size) {
    return size.error();
  }
  if (*size == 0) {
    return MutableByteSpan();
  }
  if (tensor.data == nullptr) {
    return unusable("has no memory behind it");
  }
  return MutableByteSpan(static_cast<std::byte*>(tensor.data) + tensor.byte_offset, *size);
}

}  // namespace poolkv::python
