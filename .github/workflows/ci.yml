# Every check is in .ci/run, so that it can be repeated anywhere.
name: CI

# The job has root on a machine of the project's own, so it does not run for pull
# requests from forks. To check one, read it, and push it to a branch.
on:
  push:
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: ci-${{ github.ref }}
  cancel-in-progress: true

jobs:
  ci:
    # The checks run 80 front-ends over 24 enclosures as real processes, and are sized
    # for 32 cores and 128 GB. GitHub's standard runners are far smaller.
    runs-on: [self-hosted, linux, x64]
    container:
      # The tests of real clients install Debian's packages, since CI is set to true.
      image: golang:1.26-bookworm
      # The tests make namespaces and FUSE mounts.
      options: --privileged --init
    # Each check has a deadline of its own. This one only ends a hang between them.
    timeout-minutes: 120
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # test/faults/upgrade builds earlier commits
      - name: Let git read a checkout that another user owns
        run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: .ci/run
