#!/usr/bin/env bash
# Runs the audit under load: audit/heavy.sh all|faults|struck|upgrade|peak BINARY [OPTIONS]
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
python=$root/target/clients/audit/bin/python
[ -x "$python" ] || { echo "$python is missing: run scripts/install-clients" >&2; exit 2; }
export PATH=$PATH:$root/target/seaweedfs/bin PYTHONPATH=$root
for tool in ip nft rustc setpriv unshare weed; do
    command -v $tool >/dev/null || { echo "$tool is not on the PATH" >&2; exit 2; }
done

scratch=${AUDIT_SCRATCH:-$root/target/tmp/audit}
mkdir -p "$scratch"

if [ "${1:-}" = all ]; then
    shift
    log=$(mktemp -p "$scratch")
    trap 'rm "$log"' EXIT
    play() { "$0" "$@" 2>&1 | sed -u "s/^/$1: /" | tee -a "$log"; }
    failed=()
    declare -A jobs
    for scene in peak faults struck upgrade; do
        play $scene "$@" &
        jobs[$scene]=$!
        # The peak has the machine to itself until its blocks have been read again.
        while kill -0 "${jobs[peak]}" 2>/dev/null && ! grep -q '^peak: .* reread' "$log"; do sleep 1; done
    done
    for scene in "${!jobs[@]}"; do wait "${jobs[$scene]}" || failed+=("$scene"); done
    echo "After $SECONDS s, the scenes that failed: ${failed[*]:-none}"
    exit $((${#failed[@]} > 0))
fi

exec unshare --net sh -c 'ip link set lo up && exec "$@"' - "$python" -B -m audit.heavy --scratch "$scratch" "$@"
