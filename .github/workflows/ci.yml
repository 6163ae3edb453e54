name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  ci:
    name: ${{ matrix.name }}
    strategy:
      fail-fast: false
      matrix:
        include:
          - {name: checks, command: bash .ci/run, keep: build/ci}
          - {name: packages, command: make test-deploy, keep: "build/dist\nbuild/*.deb"}
    # The checks make five builds and install the engines, which may not fit a standard runner's
    # disk. The variable RUNNER names a larger one.
    runs-on: ${{ vars.RUNNER || 'ubuntu-24.04' }}
    timeout-minutes: 300
    container:
      image: debian:12
      # The tests make namespaces, and pools of shared memory.
      options: --privileged --init --shm-size 8g
    steps:
      - run: apt-get update && apt-get install --yes --no-install-recommends ca-certificates git make
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
          fetch-depth: 0  # The tests of upgrades build the last release from history.
      # The container's user does not own the checkout.
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: ${{ matrix.command }}
      - uses: actions/upload-artifact@v4
        if: success() || matrix.name == 'checks'
        with:
          name: ${{ matrix.name }}
          path: ${{ matrix.keep }}
