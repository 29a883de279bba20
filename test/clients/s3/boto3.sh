# boto3 writes through one front-end and reads through another, and loses its key.
"$SHOAL" key create reader --cluster "$CLUSTER" --uid 1000 --gid 1000 --grant boto3=read --json >reader.json
/usr/bin/python3 - <<'END'
import hashlib, io, json, os, subprocess, urllib.request
import boto3, botocore

env = os.environ
config = botocore.config.Config(signature_version="s3v4", retries={"total_max_attempts": 1})
def connect(endpoint, **key):
    return boto3.client("s3", endpoint_url=env[endpoint], config=config, **key)
def refusal(call, **arguments):
    try:
        call(Bucket="boto3", **arguments)
    except botocore.exceptions.ClientError as e:
        return e.response["Error"]["Code"]

a, b = connect("S3_A"), connect("S3_B")
a.create_bucket(Bucket="boto3")
small, large = os.urandom(150_000), os.urandom(20 << 20)

a.put_object(Bucket="boto3", Key="d/small", Body=small, Metadata={"step": "7"}, ChecksumAlgorithm="SHA256")
got = b.get_object(Bucket="boto3", Key="d/small", ChecksumMode="ENABLED")
assert got["Body"].read() == small and got["Metadata"] == {"step": "7"} and "ChecksumSHA256" in got
assert got["ETag"] == f'"{hashlib.md5(small).hexdigest()}"'
assert b.get_object(Bucket="boto3", Key="d/small", Range="bytes=-10")["Body"].read() == small[-10:]
assert urllib.request.urlopen(b.generate_presigned_url("get_object", {"Bucket": "boto3", "Key": "d/small"})).read() == small

a.upload_fileobj(io.BytesIO(large), "boto3", "large")
b.copy({"Bucket": "boto3", "Key": "large"}, "boto3", "d/copy")
a.download_fileobj("boto3", "d/copy", copy := io.BytesIO())
assert copy.getvalue() == large
assert refusal(a.put_bucket_versioning, VersioningConfiguration={"Status": "Enabled"}) == "NotImplemented"

key = json.load(open("reader.json"))
readers = [connect(e, aws_access_key_id=key["id"], aws_secret_access_key=key["secret"]) for e in ("S3_A", "S3_B")]
for reader in readers:
    assert refusal(reader.get_object, Key="d/small") is None
    assert refusal(reader.delete_object, Key="d/small") == "AccessDenied"
subprocess.run([env["SHOAL"], "key", "revoke", key["id"], "--cluster", env["CLUSTER"]], check=True)
for reader in readers:
    assert refusal(reader.get_object, Key="d/small") == "InvalidAccessKeyId"

listed = [{"Key": o["Key"]} for o in b.list_objects_v2(Bucket="boto3")["Contents"]]
assert [o["Key"] for o in listed] == ["d/copy", "d/small", "large"]
a.delete_objects(Bucket="boto3", Delete={"Objects": listed})
b.delete_bucket(Bucket="boto3")
END
