# A repository that is cloned through one front-end is sound through the other.
export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=test
git init -q -b main origin
cp -r /usr/lib/python3.*/{email,json,xml} origin
git -C origin add .
git -C origin commit -qm first

git clone -q --no-local origin "$A/clone"
git -C "$B/clone" fsck --full --strict
[[ -z $(git -C "$B/clone" status --porcelain) ]]

git -C "$B/clone" mv json renamed
git -C "$B/clone" commit -qm second
git -C "$B/clone" gc -q
git clone -q "$B/clone" "$B/linked" # by hard links
git -C "$A/linked" fsck --full --strict
diff -r origin/json "$A/linked/renamed"
