#!/usr/bin/env bash
# Usage: extract_schemas.sh OUTPUT_DIRECTORY
# Writes zabbix.sql and redmine.sql for --schema-file, from Debian's packages. Each has the
# application's schema and its initial rows. Redmine is installed, because only its migrations
# define its schema. Run this as root.
set -euo pipefail

mkdir -p "$1"
output_directory=$(realpath "$1")
"$(dirname "$0")/../../scripts/install-packages.sh" dbconfig-no-thanks redmine redmine-pgsql
cd "$(mktemp --directory)"
trap 'rm -rf "$PWD"' EXIT

apt-get download zabbix-server-pgsql
dpkg --extract zabbix-server-pgsql_*.deb zabbix
zcat zabbix/usr/share/zabbix-server-pgsql/{schema,images,data}.sql.gz > "$output_directory/zabbix.sql"

# Redmine's Gemfile loads only the adapters that this file names.
settings_file=/etc/redmine/default/database.yml
[ -e "$settings_file" ] || install -D -m 644 <(echo "production: {adapter: postgresql}") "$settings_file"
export output_directory RAILS_ENV=production REDMINE_LANG=en SCHEMA="$PWD/schema.rb"
pg_virtualenv -t bash -euo pipefail -c '
  createdb --template template0 --encoding UTF8 redmine
  cd /usr/share/redmine
  DATABASE_URL=postgresql:///redmine bin/rake db:migrate redmine:load_default_data > /dev/null
  # psycopg runs the file, so it must have no psql commands and must keep the search path.
  pg_dump --no-owner --inserts redmine |
    grep -Ev "^(.(un)?restrict |SELECT pg_catalog.set_config)" > "$output_directory/redmine.sql"
'
