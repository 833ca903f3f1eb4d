# What the scripts here share. They run a checkout's example network on the ports 27101 to 28104, and write what users of
# that release have on their disks into a zip file. The keys in it guard nothing else.
set -eu
checkout=$(readlink -f "$1")
file=$(readlink -f "$2")
cd "$(mktemp -d)"
crosswalk() { "$checkout/bin/crosswalk" "$1" network "${@:2}"; }
sql() { crosswalk sql "$@" && crosswalk wait; }
api() { sed -n 's|^api *= *"\(.*\)".*|http://\1|p' "network/peers/$1/peer.toml"; }
commit() {
    curl --fail-with-body --silent --write-out '\n' -H "Authorization: Bearer $(cat "network/secrets/$1/token")" \
        --data "$3" "$(api "$1")/v1/transactions" >"$2.json"
    echo "$3" >"$2.request.json"
    crosswalk wait
}

mkdir network
cp -r "$checkout"/examples/consortium/{peers,mappings} network
sed -i -E 's/:([78])0(0[0-9])"/:2\11\2"/' network/peers/*/peer.toml

start() {
    crosswalk up --data data
    trap '"$checkout/bin/crosswalk" down --data data' EXIT
    sql south "INSERT INTO scale VALUES ('A', 85, 100), ('B', 65, 84), ('C', 0, 64)"
    sql west "INSERT INTO worth VALUES ('A', 10), ('B', 8), ('C', 5); INSERT INTO recognised VALUES ('LAW1'), ('ART1')"
}

# The laptop's battery gives out, so its last edit is in the store's log alone.
stop() {
    kill -9 "$(cat data/laptop.pid)"
    "$checkout/bin/crosswalk" down --data data
}

pack() {
    trap - EXIT
    rm -f data/*.log data/*/store/LOG*
    jar --create --no-manifest --file "$file" .
}

# Saves all tables and holds in a folder.
note() {
    mkdir "$1"
    for peer in north south west laptop; do
        for table in $(sed -n 's/^CREATE TABLE \([a-z]*\).*/\1/p' "network/peers/$peer/schema.sql"); do
            crosswalk sql "$peer" "SELECT * FROM $table" --format json >"$1/$peer.$table.json"
        done
        curl --fail --silent -H "Authorization: Bearer $(cat "network/secrets/$peer/token")" "$(api "$peer")/v1/held" >"$1/$peer.json"
    done
}
