-- A restore would apply the cast to the view, which converts through the enum's output function.

-- setup
CREATE TYPE mood AS ENUM ('sad');
CREATE TABLE diary (mood mood);
CREATE VIEW mood_label AS SELECT mood::text FROM diary;
CREATE FUNCTION describe_mood(mood) RETURNS text IMMUTABLE RETURN 'fine';
CREATE CAST (mood AS text) WITH FUNCTION describe_mood;

-- must be refused
mood_label
