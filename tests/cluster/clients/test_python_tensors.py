"""Whatever an array says about itself, exactly its bytes are moved, or the call is refused."""

import ctypes
from ctypes import POINTER, c_int32, c_int64, c_uint8, c_uint16, c_uint32, c_uint64, c_void_p

import numpy as np
import pytest

import poolkv
from harness import payload, read

CUDA, CUDA_HOST = 2, 3
READ_ONLY, IS_COPIED, PADDED = 1, 2, 4


class DLTensor(ctypes.Structure):
    _fields_ = (
        ("data", c_void_p),
        ("device", c_int32 * 2),
        ("ndim", c_int32),
        ("code", c_uint8),
        ("bits", c_uint8),
        ("lanes", c_uint16),
        ("shape", POINTER(c_int64)),
        ("strides", POINTER(c_int64)),
        ("byte_offset", c_uint64),
    )


class Versioned(ctypes.Structure):
    _fields_ = (
        ("version", c_uint32 * 2),
        ("context_and_deleter", c_void_p * 2),
        ("flags", c_uint64),
        ("tensor", DLTensor),
    )


new_capsule = ctypes.PYFUNCTYPE(ctypes.py_object, c_void_p, ctypes.c_char_p, c_void_p)(
    ("PyCapsule_New", ctypes.pythonapi)
)


class Tensor:
    """Describes its 256 bytes in any way that DLPack can."""

    def __init__(
        self, shape=(8,), bits=8, lanes=1, strides=None, offset=0, flags=0, device=1, version=(1, 1)
    ):
        self.memory = np.frombuffer(payload("tensor", 256), np.uint8).copy()
        self.offset, self.version = offset, version
        axes = c_int64 * len(shape)
        tensor = DLTensor(self.memory.ctypes.data, (device, 0), len(shape), 1, bits, lanes)
        tensor.shape, tensor.strides = axes(*shape), strides and axes(*strides)
        tensor.byte_offset = offset
        self.versioned = Versioned(version, flags=flags, tensor=tensor)
        self.plain = (DLTensor * 2)(tensor)  # With zeros where its deleter would be.

    def __dlpack__(self, **options):
        if self.version >= (1, 0):
            return new_capsule(ctypes.addressof(self.versioned), b"dltensor_versioned", None)
        if options:
            raise TypeError("takes no options")
        return new_capsule(ctypes.addressof(self.plain), b"dltensor", None)


@pytest.mark.parametrize(
    ("description", "size"),
    [
        ({"bits": 4, "lanes": 2}, 8),
        ({"bits": 32, "lanes": 4}, 128),
        ({"bits": 4, "lanes": 2, "version": (0, 8)}, 8),
        ({"bits": 4}, 4),
        ({"bits": 6, "shape": (5,)}, 4),
        ({"bits": 4, "flags": PADDED}, 8),
        ({"bits": 16, "offset": 6}, 16),
        ({"shape": (2, 1, 4), "strides": (4, 99, 1)}, 8),
        ({"shape": ()}, 1),
        ({"shape": (3, 0), "strides": (7, 7)}, 0),
        ({"device": CUDA_HOST}, 8),
    ],
    ids=str,
)
def test_exactly_a_tensors_bytes_are_moved(store, key, description, size):
    tensor = Tensor(**description)
    expected = tensor.memory.copy()
    store.put(key, tensor)
    assert read(store, key) == bytes(expected[tensor.offset :][:size])

    expected[tensor.offset :][:size] = 0
    store.put(key, bytes(size))
    assert store.get_many_into([key], [tensor]) == [size]
    store.put(key, b"x" * (size + 1))
    assert isinstance(store.get_many_into([key], [tensor])[0], poolkv.InvalidArgument)
    assert bytes(tensor.memory) == bytes(expected)


@pytest.mark.parametrize(
    ("value", "reason"),
    [
        (Tensor(device=CUDA), "another device"),
        (Tensor(strides=(2,)), "not contiguous"),
        (Tensor(strides=(0,)), "not contiguous"),
        (Tensor(strides=(-1,), offset=8), "not contiguous"),
        (Tensor(shape=(2, 4), strides=(1, 2)), "not contiguous"),
        (Tensor(bits=4, version=(0, 8)), "packed"),
        (Tensor(bits=4, lanes=2, flags=PADDED), "packed"),
        (Tensor(version=(2, 0)), "DLPack"),
        (np.zeros((4, 4)).T, "contiguous"),
        (np.array([object()]), "Python objects"),
        (np.zeros(1, [("number", "i8"), ("name", object)]), "Python objects"),
        (np.zeros(1, [("date", "datetime64[s]"), ("name", object)]), "Python objects"),
        (np.array(["long" * 10], np.dtypes.StringDType()), "Python objects"),
    ],
)
def test_what_is_not_one_run_of_bytes_is_refused(store, key, value, reason):
    with pytest.raises(poolkv.InvalidArgument, match=reason):
        store.put(key, value)
    with pytest.raises(poolkv.InvalidArgument, match=reason):
        store.restore_into([key], [value])


@pytest.mark.parametrize("dtype", [object, np.dtypes.StringDType()])
def test_a_key_of_python_objects_is_refused(store, dtype):
    column = np.array([["a name" * 10]], dtype)
    with pytest.raises(TypeError, match="a key must be bytes or str"):
        store.put_many(column, [b"value"])
    assert store.get(np.arange(4)) is None


@pytest.mark.parametrize(
    "pointer",
    [
        ctypes.c_char_p(b"a"),
        ctypes.c_wchar_p("a"),
        ctypes.c_void_p(1),
        ctypes.pointer(ctypes.c_int()),
    ],
    ids=["bytes", "text", "void", "number"],
)
def test_a_pointer_is_neither_a_key_nor_a_value(store, key, pointer):
    with pytest.raises(TypeError, match="a key must be bytes or str"):
        store.get(pointer)
    with pytest.raises(poolkv.InvalidArgument, match="holds pointers"):
        store.put(key, pointer)
    store.put(key, np.zeros(2, np.complex64))


@pytest.mark.parametrize(
    "value", [Tensor(flags=READ_ONLY), Tensor(flags=IS_COPIED), np.frombuffer(bytes(8))]
)
def test_what_cannot_be_written_is_only_a_source(store, key, value):
    store.put(key, value)
    with pytest.raises(poolkv.InvalidArgument, match="writable"):
        store.get_many_into([key], [value])


@pytest.mark.parametrize("dtype", ["datetime64[s]", "complex64", "bool", [("On", "i4")]], ids=str)
def test_numpys_other_dtypes(store, key, dtype):
    array = np.ones(3, dtype)
    store.put(key, array)
    assert read(store, key) == array.tobytes()
