// Paths that nobody can change but this process's user and root.
#pragma once

#include <poolkv/result.h>

#include <filesystem>

namespace poolkv {

// Fails if another user owns it or can write to it, or could put something else in its place by way
// of a folder or a link on the way there. Only they can change that, so it stays true.
Result<> check_private(const std::filesystem::path& path);

// The same, but it makes the folders that are missing, once it has checked the way to each.
Result<> make_private_folder(const std::filesystem::path& path);

}  // namespace poolkv
