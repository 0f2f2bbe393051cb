#!/usr/bin/env bash
# Installs the programs that the tests run and that are not on PATH, from Debian's packages or conda-forge.
# Programs that need no system libraries go into .tools/bin, which the Makefile puts on PATH.
set -euo pipefail
tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"
mkdir -p "$tools_directory/bin"
export PATH="$tools_directory/bin:$PATH:/usr/sbin:/sbin"

has_program() { command -v "$1" >/dev/null; }

run_apt() {
    has_program apt-get || return 1
    local prefix=(env DEBIAN_FRONTEND=noninteractive)
    if [ "$(id -u)" != 0 ]; then
        has_program sudo || return 1
        prefix=(sudo "${prefix[@]}")
    fi
    "${prefix[@]}" apt-get --quiet=2 "$@"
}

install_with_apt() { run_apt update && run_apt install --yes --no-install-recommends "$@"; }

# Unpacks one program of a package. Installing a server's package would also start it as a system service.
unpack_with_apt() {
    local package=$1 program=$2 directory="$tools_directory/$1"
    has_program apt-get || return 1
    run_apt update || true
    mkdir -p "$directory" &&
        (cd "$directory" && apt-get --quiet=2 download "$package" && dpkg --extract ./*.deb .) &&
        ln -sf "$directory/usr/bin/$program" "$tools_directory/bin/"
}

install_with_conda() {
    local package=$1 program=$2 client
    client=$(command -v micromamba || command -v mamba || command -v conda) || return 1
    "$client" create --quiet --yes --prefix "$tools_directory/conda-$package" \
        --override-channels --channel conda-forge "$package" >/dev/null &&
        ln -sf "$tools_directory/conda-$package/bin/$program" "$tools_directory/bin/"
}

fail() {
    echo "error: $1 could not be installed; put it on PATH and run this command again" >&2
    exit 1
}

if ! has_program etcd; then
    echo "Installing etcd"
    unpack_with_apt etcd-server etcd || install_with_conda etcd etcd || fail "etcd 3.4 or later"
fi
if ! has_program chromium; then
    echo "Installing Chromium"
    install_with_apt chromium || fail chromium
fi

# The tests that need the following programs are skipped, with a reason, where they are missing.
if ! has_program weed; then
    echo "Installing SeaweedFS, the S3 server of the archive tests"
    install_with_conda seaweedfs weed || echo "warning: SeaweedFS is not installed" >&2
fi
if [ "$(id -u)" = 0 ] && ! { has_program nft && has_program ip; }; then
    echo "Installing nftables and iproute2, with which the fault tests cut nodes off"
    install_with_apt nftables iproute2 || echo "warning: nftables and iproute2 are not installed" >&2
fi
