#!/bin/bash
# Run real S3 clients against a cluster of its own, side by side.
#
#   test/clients/s3.sh [--install] [CHECK...]
#
# A CHECK is a script in test/clients/s3, without its .sh; by default all run.
# Missing Debian packages are installed only with --install, or if CI=true.
source "$(dirname "$0")/harness.bash"

run() { bash -euxo pipefail "$here/s3/$1.sh"; }

prepare awscli python3-boto3 python3-numpy rclone
start_cluster
run_checks
