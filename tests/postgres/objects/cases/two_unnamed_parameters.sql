-- PostgreSQL prints both $1 and $2 as a name without characters.

-- setup
CREATE FUNCTION subtract(int, int) RETURNS TABLE (result int) BEGIN ATOMIC SELECT $1 - $2; END;

-- must be refused
subtract
